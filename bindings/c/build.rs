//! Gives the shared library the name under which it is installed, and keeps `dlclose` from unmapping the code
//! of its threads, which end a moment after the last client.

fn main() {
    let abi = include_str!("packaging/abi").trim();
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,libfarline.so.{abi}");
    println!("cargo::rustc-cdylib-link-arg=-Wl,-z,nodelete");
}
