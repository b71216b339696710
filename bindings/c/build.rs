//! Gives the shared library the name under which it is installed.

fn main() {
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,libfarline.so.{}", env!("CARGO_PKG_VERSION_MAJOR"));
}
