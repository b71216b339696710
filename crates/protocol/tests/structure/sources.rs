//! Reads a crate's source files, and finds the paths that each one names outside its tests.

use proc_macro2::{Delimiter, TokenStream, TokenTree};
use std::collections::BTreeMap;
use std::fs;

/// The segments of a path such as `client::read::Reader`.
pub type Path = Vec<String>;

/// For each module that has a file, the paths named in it. Those into the same crate begin with `crate`.
pub type Sources = BTreeMap<Path, Vec<Path>>;

/// `folder` holds a `lib.rs`.
pub fn read(folder: &std::path::Path) -> Sources {
    parse(&|module: &Path| {
        let stem = folder.join(module.join("/"));
        let files = [stem.with_extension("rs"), stem.join("mod.rs"), stem.join("lib.rs")];
        files.iter().find_map(|file| fs::read_to_string(file).ok()).expect("every module has a file")
    })
}

/// Follows the `mod` declarations from the root. `text` gives the source of a module.
pub fn parse(text: &dyn Fn(&Path) -> String) -> Sources {
    let (mut sources, mut unread) = (Sources::new(), vec![Path::new()]);
    while let Some(module) = unread.pop() {
        let mut file = File::default();
        file.scan(text(&module).parse().unwrap(), &module, &[]);
        let paths = file.paths.iter().map(|(scope, path)| file.resolve(scope, path));
        sources.insert(module, paths.collect());
        unread.extend(file.children);
    }
    sources
}

#[derive(Default)]
struct File {
    children: Vec<Path>,
    /// Each as it is written, after the module that it is written in.
    paths: Vec<(Path, Path)>,
}

impl File {
    /// Tokens are enough, and unlike a syntax tree they show the inside of macros. Within the braces of
    /// `use a::{..}`, `prefix` is `a`.
    fn scan(&mut self, tokens: TokenStream, scope: &Path, prefix: &[String]) {
        let is = |token: &TokenTree, text: &str| token.to_string() == text;
        let is_block = |token: &TokenTree| matches!(token, TokenTree::Group(group) if group.delimiter() == Delimiter::Brace);
        let tokens: Vec<TokenTree> = tokens.into_iter().collect();
        let (mut rest, mut path) = (&tokens[..], prefix.to_vec());
        while !rest.is_empty() {
            let used = match rest {
                [TokenTree::Punct(_), TokenTree::Group(attribute), ..]
                    if attribute.to_string().replace(' ', "") == "[cfg(test)]" =>
                {
                    1 + rest.iter().position(|token| is_block(token) || is(token, ";")).unwrap()
                }
                [TokenTree::Ident(keyword), TokenTree::Ident(name), body, ..] if keyword == "mod" => {
                    let child = [scope.clone(), vec![name.to_string()]].concat();
                    match body {
                        TokenTree::Group(body) => self.scan(body.stream(), &child, &[]),
                        _ => self.children.push(child),
                    }
                    3
                }
                [TokenTree::Ident(name), first @ TokenTree::Punct(_), second @ TokenTree::Punct(_), ..]
                    if is(first, ":") && is(second, ":") =>
                {
                    path.push(name.to_string());
                    3
                }
                [TokenTree::Group(group), ..] => {
                    self.scan(group.stream(), scope, &std::mem::replace(&mut path, prefix.to_vec()));
                    1
                }
                [last, ..] => {
                    let is_name = matches!(last, TokenTree::Ident(_));
                    if !path.is_empty() && (is_name || path.len() > prefix.len()) {
                        path.push(last.to_string());
                        self.paths.push((scope.clone(), std::mem::replace(&mut path, prefix.to_vec())));
                    }
                    1
                }
                [] => unreachable!(),
            };
            rest = &rest[used..];
        }
    }

    fn resolve(&self, scope: &Path, path: &Path) -> Path {
        let supers = path.iter().take_while(|segment| *segment == "super").count();
        let root = ["crate".to_owned()];
        if supers > 0 {
            [&root, &scope[..scope.len() - supers], &path[supers..]].concat()
        } else if path[0] == "self" {
            [&root, &scope[..], &path[1..]].concat()
        } else if self.children.contains(&[scope, &path[..1]].concat()) {
            [&root, &scope[..], path].concat()
        } else {
            path.clone()
        }
    }
}
