//! One directory on a simulated disk: what a process sees of it, and what a power cut would leave.
//!
//! It is as unkind as [`Files`] allows. Unsynced bytes come back in any part, or as garbage. Unsynced changes of names
//! are kept or undone one by one. A sync that fails loses its bytes, which shows only when the file is read anew.

use crate::dice::Dice;
use farline_protocol::redo::Files;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::rc::Rc;

/// Which file it is, whatever its name.
pub type Inode = u64;

#[derive(Clone, Debug, Default)]
struct File {
    bytes: Rc<Vec<u8>>,
    synced_bytes: usize,
    /// What failed syncs have dropped.
    holes: Vec<Range<usize>>,
}

/// Which name goes, and which comes.
type Renaming = (Option<String>, Option<(String, Inode)>);

#[derive(Clone, Debug, Default)]
pub struct Platter {
    files: BTreeMap<Inode, File>,
    names: BTreeMap<String, Inode>,
    synced_names: BTreeMap<String, Inode>,
    unsynced: Vec<Renaming>,
    next_inode: Inode,
    /// Whether a file has been removed or replaced since the judge last looked.
    pub has_deleted: bool,
}

fn rename(names: &mut BTreeMap<String, Inode>, (goes, comes): Renaming) {
    goes.iter().for_each(|name| _ = names.remove(name));
    names.extend(comes);
}

impl File {
    fn after_power_cut(&self, dice: &mut Dice) -> File {
        let mut file = File { holes: Vec::new(), ..self.clone() };
        if self.synced_bytes < self.bytes.len() || !self.holes.is_empty() {
            let (bytes, synced) = (Rc::make_mut(&mut file.bytes), self.synced_bytes);
            self.holes.iter().for_each(|hole| bytes[hole.clone()].fill(0));
            let any = dice.usize(synced..=bytes.len());
            bytes.truncate(dice.pick(&[synced, any, any, bytes.len()]));
            let start = dice.usize(synced..=bytes.len());
            let torn = start..dice.usize(start..=bytes.len());
            match dice.u8(..3) {
                0 => bytes[torn].fill(0),
                1 => dice.fill(&mut bytes[torn]),
                _ => {}
            }
            file.synced_bytes = bytes.len();
        }
        file
    }
}

impl Platter {
    /// One of the things that it may hold, if the power fails now.
    pub fn after_power_cut(&self, dice: &mut Dice) -> Platter {
        let mut names = self.synced_names.clone();
        let kept_one_in = dice.pick(&[0, 1, 2]);
        for renaming in self.unsynced.iter().filter(|_| dice.one_in(kept_one_in)) {
            rename(&mut names, renaming.clone());
        }
        let inodes = BTreeSet::from_iter(names.values().copied());
        let files =
            inodes.into_iter().map(|inode| (inode, self.files[&inode].after_power_cut(dice))).collect();
        Platter {
            files,
            synced_names: names.clone(),
            names,
            unsynced: Vec::new(),
            next_inode: self.next_inode,
            has_deleted: false,
        }
    }

    /// Flips a bit of some file, overwrites a stretch, or cuts it short. Returns the file, unless all are empty.
    pub fn damage(&mut self, dice: &mut Dice) -> Option<Inode> {
        let inodes = self.names.values().copied().filter(|inode| !self.files[inode].bytes.is_empty());
        let inode = dice.choice(Vec::from_iter(inodes))?;
        let file = self.files.get_mut(&inode).expect("every name has a file");
        let bytes = Rc::make_mut(&mut file.bytes);
        let start = dice.usize(..bytes.len());
        match dice.u8(..5) {
            0 | 1 => bytes[start] ^= 1 << dice.u8(..8),
            2 => bytes[start..].iter_mut().take(512).for_each(|byte| *byte = 0),
            3 => bytes.truncate(start),
            _ => bytes.clear(),
        }
        let length = bytes.len();
        file.synced_bytes = file.synced_bytes.min(length);
        file.holes.iter_mut().for_each(|hole| *hole = hole.start.min(length)..hole.end.min(length));
        Some(inode)
    }

    /// Removes some file, as a careless operator or a repair of the file system might.
    pub fn lose_file(&mut self, dice: &mut Dice) {
        if let Some(name) = dice.choice(Vec::from_iter(self.names.keys().cloned())) {
            self.change_names((Some(name), None));
            self.sync_directory().expect("a platter by itself never fails");
        }
    }

    pub fn has(&self, inode: Inode) -> bool {
        self.files.contains_key(&inode)
    }

    pub fn used_bytes(&self) -> u64 {
        self.names.values().map(|inode| self.files[inode].bytes.len() as u64).sum()
    }

    /// What a sync does when it fails.
    pub fn drop_unsynced(&mut self, name: &str) -> io::Result<()> {
        let file = self.file(name)?;
        file.holes.push(file.synced_bytes..file.bytes.len());
        self.sync(name)
    }

    fn inode(&self, name: &str) -> io::Result<Inode> {
        self.names.get(name).copied().ok_or_else(|| ErrorKind::NotFound.into())
    }

    fn file(&mut self, name: &str) -> io::Result<&mut File> {
        Ok(self.files.get_mut(&self.inode(name)?).expect("every name has a file"))
    }

    fn change_names(&mut self, renaming: Renaming) {
        self.has_deleted |= renaming.0.is_some();
        rename(&mut self.names, renaming.clone());
        self.unsynced.push(renaming);
    }
}

impl Files for Platter {
    fn list(&mut self) -> io::Result<Vec<(String, u64)>> {
        // In no order that anybody should count on.
        Ok(self
            .names
            .iter()
            .rev()
            .map(|(name, it)| (name.clone(), self.files[it].bytes.len() as u64))
            .collect())
    }

    fn create(&mut self, name: &str) -> io::Result<()> {
        // A file that exists is emptied where it is, and that may reach the disk at once.
        let inode = self.inode(name).unwrap_or_else(|_| {
            self.next_inode += 1;
            self.change_names((None, Some((name.into(), self.next_inode))));
            self.next_inode
        });
        self.files.insert(inode, File::default());
        Ok(())
    }

    fn append(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        Rc::make_mut(&mut self.file(name)?.bytes).extend_from_slice(bytes);
        Ok(())
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        let file = self.file(name)?;
        file.synced_bytes = file.bytes.len();
        Ok(())
    }

    fn read_at(&mut self, name: &str, offset: u64, bytes: &mut [u8]) -> io::Result<usize> {
        let file = self.file(name)?;
        for hole in file.holes.extract_if(.., |_| offset == 0) {
            Rc::make_mut(&mut file.bytes)[hole].fill(0);
        }
        io::Read::read(&mut file.bytes.get(offset as usize..).unwrap_or_default(), bytes)
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.change_names((Some(from.into()), Some((to.into(), self.inode(from)?))));
        Ok(())
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.inode(name)?;
        self.change_names((Some(name.into()), None));
        Ok(())
    }

    fn sync_directory(&mut self) -> io::Result<()> {
        self.unsynced.clear();
        self.synced_names = self.names.clone();
        let named = BTreeSet::from_iter(self.names.values());
        self.files.retain(|inode, _| named.contains(inode));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn contents(platter: &mut Platter, name: &str) -> Option<Vec<u8>> {
        platter.file(name).ok().map(|file| file.bytes.to_vec())
    }

    fn outcomes(platter: &Platter, name: &str) -> BTreeSet<Option<Vec<u8>>> {
        (0..200).map(|seed| contents(&mut platter.after_power_cut(&mut Dice::new(seed)), name)).collect()
    }

    fn written(name: &str, bytes: &[u8]) -> Platter {
        let mut platter = Platter::default();
        platter
            .create(name)
            .and_then(|()| platter.append(name, bytes))
            .and_then(|()| platter.sync(name))
            .unwrap();
        platter
    }

    #[test]
    fn a_synced_file_may_vanish_until_its_name_is_synced_too() {
        let mut platter = written("a", b"one");
        assert_eq!(outcomes(&platter, "a"), [None, Some(b"one".into())].into());
        platter.sync_directory().unwrap();
        assert_eq!(outcomes(&platter, "a"), [Some(b"one".into())].into());
    }

    #[test]
    fn an_unsynced_tail_is_lost_kept_or_torn_and_the_rest_stays() {
        let mut platter = written("a", b"one");
        platter.sync_directory().and_then(|()| platter.append("a", b"two")).unwrap();
        let found = BTreeSet::from_iter(outcomes(&platter, "a").into_iter().map(Option::unwrap));
        assert!(found.iter().all(|bytes| bytes.starts_with(b"one")));
        assert!([&b"one"[..], b"onet", b"onetwo", b"onet\0o"].iter().all(|&bytes| found.contains(bytes)));
    }

    #[test]
    fn a_second_sync_does_not_save_what_the_first_has_dropped() {
        let mut platter = written("a", b"one");
        platter.append("a", b"two").and_then(|()| platter.drop_unsynced("a")).unwrap();
        platter.sync("a").and_then(|()| platter.sync_directory()).unwrap();
        assert_eq!(contents(&mut platter, "a").unwrap(), b"onetwo");
        assert_eq!(outcomes(&platter, "a"), [Some(b"one\0\0\0".into())].into());
    }
}
