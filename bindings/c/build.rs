//! Gives the shared library the name under which it is installed.

fn main() {
    let abi = include_str!("packaging/abi").trim();
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,libfarline.so.{abi}");
}
