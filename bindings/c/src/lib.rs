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
pub mod each;
pub mod error;
pub mod fetch;
pub mod fields;
pub mod group;
pub mod keyed;
pub mod parcels;
pub mod pipeline;
pub mod read;
pub mod table;
pub mod transaction;
mod turn;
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

    /// Each struct of the header whose fields a program can see, on one line and without comments.
    fn structs() -> Vec<String> {
        let code =
            include_str!("../include/farline.h").lines().map(str::trim).filter(|it| !it.starts_with("//"));
        let code = Vec::from_iter(code).join(" ");
        let bodies = code.split("typedef struct ").skip(1).filter_map(|rest| rest.split_once('}'));
        bodies
            .filter(|(body, _)| body.split(' ').nth(1) == Some("{"))
            .map(|(body, _)| format!("{body}}}"))
            .collect()
    }

    /// A program has the sizes and fields that it was compiled with. To it a new field is padding, which holds anything, or
    /// lies past the end. So such a program must fail to load.
    #[test]
    fn no_struct_has_changed_under_the_same_soname() {
        let abi = include_str!("../packaging/abi").trim();
        let path = format!("{}/packaging/structs-{abi}", env!("CARGO_MANIFEST_DIR"));
        let (kept, structs) = (std::fs::read_to_string(&path).unwrap_or_default(), structs());
        assert!(structs.iter().any(|it| it.starts_with("FarlineRestore {") && it.contains("confirm_ended")));
        for old in kept.lines() {
            assert!(
                structs.iter().any(|it| it == old),
                "this has changed, so raise packaging/abi and rename {path}: {old}"
            );
        }
        for new in structs {
            assert!(kept.lines().any(|it| it == new), "add this line to {path}: {new}");
        }
    }
}
