//! Beside `farline bench contended`, keeps updating 500 of its accounts as one step, for so many
//! seconds. It prints how many such updates it made and the longest wait in milliseconds.

use farline::{Client, Comparison, Update};
use std::time::{Duration, Instant};

fn main() -> anyhow::Result<()> {
    let seconds = std::env::args().nth(1).map_or(Ok(3.0), |text| text.parse())?;
    let mut client = Client::from_environment()?;
    let found = client.tables()?.into_iter().find_map(|table| table.field::<u64>("balance").ok());
    let balance = found.ok_or_else(|| anyhow::anyhow!("no benchmark is running"))?;
    let (end, mut committed, mut longest) =
        (Instant::now() + Duration::from_secs_f64(seconds), 0, Duration::ZERO);
    while let Some(left) = end.checked_duration_since(Instant::now()) {
        let (started, mut update) = (Instant::now(), Update::new());
        (0..500).for_each(|id| {
            _ = update.require(id, balance, Comparison::GreaterOrEqual, 0).add(id, balance, 0)
        });
        client.set_timeout(left);
        committed += u32::from(client.update(update).is_ok());
        longest = longest.max(started.elapsed());
        std::thread::sleep(Duration::from_millis(100));
    }
    println!("{committed} {}", longest.as_millis());
    Ok(())
}
