//! A progress bar for the long work that the nodes do. It shows only on a terminal.

use farline_admin::Progress;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// A bar whose figures are shown by `template`, and that goes when it is dropped.
pub fn bar(template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(&format!("{{msg:10}} {{bar:30}} {template} {{elapsed}}"));
    ProgressBar::new(0)
        .with_style(style.expect("the template is fixed"))
        .with_finish(ProgressFinish::AndClear)
}

/// A bar for a stage of the work on so many records.
pub fn records(stage: &'static str, count: u64) -> ProgressBar {
    let bar = bar("{human_pos}/{human_len} records").with_message(stage);
    bar.set_length(count);
    bar
}

/// What to give to `Client::checkpoint` and its like.
pub fn observer() -> impl FnMut(Progress) {
    let bar = bar("{bytes}/{total_bytes}");
    move |Progress { stage, done_bytes, total_bytes }| {
        bar.set_message(stage);
        bar.set_length(total_bytes.max(1));
        bar.set_position(done_bytes);
    }
}
