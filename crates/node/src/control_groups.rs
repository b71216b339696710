//! The memory that a job scheduler or a container allows this process, under either version of control groups.

use procfs::ProcessCGroup;
use procfs::process::{MountInfo, Process};
use std::path::{Path, PathBuf};

/// Past `memory.high` a process is not killed, but held up for so long that its peers give it up.
const LIMIT_FILES: [&str; 3] = ["memory.max", "memory.high", "memory.limit_in_bytes"];
/// In `memory.stat` of version 1: the least limit of a group and all above it, also those that a container hides.
const INHERITED_LIMIT: &str = "hierarchical_memory_limit ";

pub fn limit_bytes() -> Option<u64> {
    let process = Process::myself().ok()?;
    let mounts = process.mountinfo().map_or(Vec::new(), |mounts| mounts.0);
    least_limit(&process.cgroups().ok()?.0, &mounts, Path::new("/sys/fs/cgroup"))
}

/// A sandbox may show the groups in the `usual` place without listing any mount.
fn least_limit(groups: &[ProcessCGroup], mounts: &[MountInfo], usual: &Path) -> Option<u64> {
    let mut folders = Vec::new();
    for group in groups {
        let (usual, is_its): (_, fn(&&MountInfo) -> bool) = if group.hierarchy == 0 {
            (usual.to_owned(), |mount| mount.fs_type == "cgroup2")
        } else if group.controllers.iter().any(|controller| controller == "memory") {
            (usual.join("memory"), |mount| {
                mount.fs_type == "cgroup" && mount.super_options.contains_key("memory")
            })
        } else {
            continue;
        };
        let listed = mounts.iter().filter(is_its).map(|mount| (mount.root.as_str(), &mount.mount_point));
        // A container's mount begins at its own group.
        for (root, mount_point) in listed.chain([("/", &usual)]) {
            let below = Path::new(&group.pathname).strip_prefix(root);
            folders.extend(below.into_iter().flat_map(Path::ancestors).map(|it| mount_point.join(it)));
        }
    }
    folders.into_iter().filter_map(limit_in).min()
}

/// No limit is written as "max", or as a number beyond any machine's memory.
fn limit_in(folder: PathBuf) -> Option<u64> {
    let read = |name| std::fs::read_to_string(folder.join(name)).unwrap_or_default();
    let (own, statistics) = (LIMIT_FILES.map(read), read("memory.stat"));
    let inherited = statistics.lines().filter_map(|line| line.strip_prefix(INHERITED_LIMIT));
    own.iter().map(String::as_str).chain(inherited).filter_map(|text| text.trim().parse().ok()).min()
}

#[cfg(test)]
mod tests {
    use super::*;
    use procfs::{FromRead, ProcessCGroups};

    /// `mount` is the root, the folder and the type of the one mount that is listed.
    fn limit(groups: &str, mount: [&str; 3], files: &[(&str, &str)]) -> Option<u64> {
        let top = tempfile::tempdir().unwrap();
        for (path, text) in files {
            let path = top.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, format!("{text}\n")).unwrap();
        }
        let ([root, folder, kind], top) = (mount, top.path());
        let line = format!("40 36 0:36 {root} {} rw - {kind} cgroup rw,memory", top.join(folder).display());
        let groups = ProcessCGroups::from_read(groups.as_bytes()).unwrap();
        least_limit(&groups.0, &[MountInfo::from_line(&line).unwrap()], &top.join("usual"))
    }

    #[test]
    fn version_2_has_two_limits_on_each_group_and_those_above() {
        let limit = |files: &[_]| limit("0::/job/step", ["/", "usual", "cgroup2"], files);
        assert_eq!(limit(&[("usual/job/step/memory.max", "max"), ("usual/other/memory.max", "1")]), None);
        assert_eq!(
            limit(&[("usual/job/step/memory.max", "9"), ("usual/job/step/memory.high", "7")]),
            Some(7)
        );
        assert_eq!(limit(&[("usual/job/step/memory.high", "7"), ("usual/job/memory.max", "5")]), Some(5));
    }

    #[test]
    fn version_1_is_found_wherever_it_is_mounted_and_beside_version_2() {
        let groups = "5:cpu:/other\n4:blkio,memory:/slurm/job/step\n0::/";
        let files = [
            ("cg/slurm/job/step/memory.limit_in_bytes", "9223372036854771712"),
            ("cg/slurm/job/memory.limit_in_bytes", "5"),
            ("cg/other/memory.limit_in_bytes", "1"),
        ];
        assert_eq!(limit(groups, ["/", "cg", "cgroup"], &files), Some(5));
    }

    #[test]
    fn a_container_sees_its_own_group_at_the_top() {
        let inner = [("cg/memory.limit_in_bytes", "9"), ("cg/inner/memory.limit_in_bytes", "7")];
        assert_eq!(limit("4:memory:/docker/id/inner", ["/docker/id", "cg", "cgroup"], &inner), Some(7));
        assert_eq!(limit("0::/", ["/", "cg", "cgroup2"], &[("cg/memory.max", "5")]), Some(5));
        let hidden =
            [("cg/memory.limit_in_bytes", "9"), ("cg/memory.stat", "rss 1\nhierarchical_memory_limit 3")];
        assert_eq!(limit("4:memory:/", ["/", "cg", "cgroup"], &hidden), Some(3));
    }

    #[test]
    fn the_usual_place_needs_no_mount() {
        let files = [("usual/memory/job/memory.limit_in_bytes", "5")];
        assert_eq!(limit("4:memory:/job", ["/", "tmp", "tmpfs"], &files), Some(5));
    }
}
