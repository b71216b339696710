//! Printing that never panics. A full disk or a closed pipe must not change what a program does, or what its
//! exit status says of that.

use std::fmt::Arguments;
use std::io::{self, ErrorKind, Write};
use std::sync::OnceLock;

static FAILURE: OnceLock<io::Error> = OnceLock::new();

/// As the standard macro, but a failure is only kept for [`failure`](crate::printing::failure).
#[macro_export]
macro_rules! println {
    () => { $crate::println!("") };
    ($($text:tt)*) => { $crate::printing::to_output(format_args!($($text)*)) };
}

/// As the standard macro, but a failure is ignored, since there is nowhere left to tell of it.
#[macro_export]
macro_rules! eprintln {
    ($($text:tt)*) => { $crate::printing::to_errors(format_args!($($text)*)) };
}

/// Why some of standard output was lost. A closed pipe loses nothing: a reader such as `head` has seen enough.
pub fn failure() -> Option<&'static io::Error> {
    FAILURE.get().filter(|error| error.kind() != ErrorKind::BrokenPipe)
}

#[doc(hidden)]
pub fn to_output(line: Arguments) {
    if let Err(error) = writeln!(io::stdout(), "{line}") {
        FAILURE.get_or_init(|| error);
    }
}

#[doc(hidden)]
pub fn to_errors(line: Arguments) {
    let _ = writeln!(io::stderr(), "{line}");
}
