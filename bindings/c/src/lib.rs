//! The farline client for C and C++: each function checks its arguments, and calls the Rust client.
//!
//! The comments on public items become those of `include/farline.h`. What every function asks of its
//! caller is said once, at the top of that header (from `cbindgen.toml`), and is called *the header's rules*
//! here. A pointer to one thing arrives as an `Option` of a reference or box, so only arrays, text and
//! callbacks need `unsafe`.

#![allow(unsafe_code, reason = "this is the boundary with C")]
#![allow(clippy::missing_safety_doc, reason = "the header's rules hold for every function")]

pub mod arguments;
pub mod bulk;
pub mod client;
pub mod cluster;
pub mod error;
pub mod pipeline;
pub mod read;
pub mod table;
pub mod transaction;
pub mod update;

#[cfg(test)]
mod tests {
    use std::path::Path;

    #[test]
    fn the_header_is_current() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR"));
        let config = cbindgen::Config::from_file(folder.join("cbindgen.toml")).unwrap();
        let builder = cbindgen::Builder::new().with_config(config).with_src(folder.join("src/lib.rs"));
        let (mut generated, header) = (Vec::new(), folder.join("include/farline.h"));
        builder.generate().unwrap().write(&mut generated);
        // It makes this test write the header anew, and is unset so that a stale header fails. `make header` sets
        // it, after a change to the interface. It has no gain to measure, and no journal entry.
        if std::env::var_os("FARLINE_WRITE_HEADER").is_some() {
            std::fs::write(&header, &generated).unwrap();
        }
        assert!(std::fs::read(header).unwrap() == generated, "run `make -C bindings/c header`");
    }
}
