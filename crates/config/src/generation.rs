//! Tells a virtual machine from a copy of it that was made with its memory, where the hypervisor says which it is.
//!
//! The VMClock device shows a counter that changes whenever the machine is loaded from a snapshot. A live migration
//! leaves it alone. The layout is that of `struct vmclock_abi` in Linux, and is little-endian.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

const DEVICE: &str = "/dev/vmclock0";
const MAGIC: &[u8] = b"VCLK";
const FLAGS_OFFSET: usize = 24;
const HAS_COUNTER: u64 = 1 << 8;
const COUNTER_OFFSET: usize = 104;

/// The generation of this machine, as it was when this was made.
#[derive(Debug)]
pub struct Generation {
    device: File,
    pub(crate) number: u64,
}

impl Generation {
    /// `None` on a machine that has no such counter.
    pub fn of_this_machine() -> io::Result<Option<Generation>> {
        Generation::at(Path::new(DEVICE))
            .map_err(|error| io::Error::new(error.kind(), format!("{DEVICE}: {error}")))
    }

    fn at(path: &Path) -> io::Result<Option<Generation>> {
        match File::open(path) {
            Ok(device) => Ok(counter(&device).map(|number| Generation { device, number })),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Whether the machine has been loaded from a snapshot since.
    pub fn has_passed(&self) -> bool {
        counter(&self.device).is_some_and(|number| number != self.number)
    }
}

/// The kernel repeats a read until the hypervisor has left the page alone for the whole of it.
fn counter(device: &File) -> Option<u64> {
    let mut page = [0; COUNTER_OFFSET + 8];
    device.read_exact_at(&mut page, 0).ok()?;
    let word = |offset: usize| u64::from_le_bytes(page[offset..offset + 8].try_into().expect("eight bytes"));
    (page.starts_with(MAGIC) && word(FLAGS_OFFSET) & HAS_COUNTER != 0).then(|| word(COUNTER_OFFSET))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_counter_that_the_hypervisor_vouches_for_counts() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let write = |offset, bytes: &[u8]| file.as_file().write_all_at(bytes, offset).unwrap();
        assert!(Generation::at(&file.path().with_extension("none")).unwrap().is_none());
        write(0, &[0; 4096]);
        write(0, &0x4b4c_4356u32.to_le_bytes());
        assert!(Generation::at(file.path()).unwrap().is_none());
        write(25, &[1]);
        let generation = Generation::at(file.path()).unwrap().unwrap();
        // A live migration changes the sequence count, the mark of disruption and the time.
        [12, 16, 96].into_iter().for_each(|offset| write(offset, &[2]));
        assert!(!generation.has_passed());
        write(104, &[1]);
        assert!(generation.has_passed());
    }
}
