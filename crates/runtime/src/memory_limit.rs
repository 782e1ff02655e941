//! The memory that the operating system lets this process use.

use std::path::{Path, PathBuf};

/// Returns the default of `--memory-limit-bytes`, from the least of the machine's memory and the limits of this process's
/// cgroups. Only Linux reports them.
pub fn read_default_limit_bytes() -> Option<usize> {
    return_if_simulated!(None);
    find_memory_limit(|path| std::fs::read_to_string(path).ok()).map(subtract_margin)
}

/// Leaves a margin for the pool's reserves above its limit, and for the operating system.
fn subtract_margin(total_bytes: usize) -> usize {
    total_bytes - (total_bytes / 5).min(total_bytes / 32 + (768 << 20))
}

/// Returns how much more memory the machine and all cgroups of this process can provide. Only Linux reports that.
pub fn read_available_bytes() -> Option<usize> {
    return_if_simulated!(None);
    find_available_bytes(|path| std::fs::read_to_string(path).ok())
}

fn find_memory_limit(read_file: impl Fn(&Path) -> Option<String>) -> Option<usize> {
    let total_bytes = find_field(&read_file(Path::new("/proc/meminfo"))?, "MemTotal:")?.saturating_mul(1024);
    Some(list_cgroup_limits(&read_file).into_iter().map(|(_, limit_bytes)| limit_bytes).fold(total_bytes, usize::min))
}

fn find_available_bytes(read_file: impl Fn(&Path) -> Option<String>) -> Option<usize> {
    let mut available_bytes =
        find_field(&read_file(Path::new("/proc/meminfo"))?, "MemAvailable:")?.saturating_mul(1024);
    for (directory, limit_bytes) in list_cgroup_limits(&read_file) {
        available_bytes = available_bytes.min(limit_bytes.saturating_sub(find_used_bytes(&read_file, &directory)?));
    }
    Some(available_bytes)
}

/// Returns the memory of the cgroup at `directory` that the kernel cannot reclaim without swap. That includes tmpfs, socket
/// buffers and kernel structures. The field `file` counts tmpfs as page cache, and `active_file` and `inactive_file` do not.
fn find_used_bytes(read_file: &impl Fn(&Path) -> Option<String>, directory: &Path) -> Option<usize> {
    let (usage, reclaimable_fields): (_, &[&str]) = match read_file(&directory.join("memory.current")) {
        Some(usage) => (usage, &["active_file", "inactive_file", "slab_reclaimable"]),
        None => (read_file(&directory.join("memory.usage_in_bytes"))?, &["total_active_file", "total_inactive_file"]),
    };
    let statistics = read_file(&directory.join("memory.stat"))?;
    let reclaimable_bytes = reclaimable_fields.iter().filter_map(|name| find_field(&statistics, name)).sum();
    Some(usage.trim().parse::<usize>().ok()?.saturating_sub(reclaimable_bytes))
}

/// Returns the number after `name`, which is the first word of a line of `text`.
fn find_field(text: &str, name: &str) -> Option<usize> {
    text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.split_whitespace().next()?.parse().ok())
}

/// Lists the directory and the limit in bytes of each cgroup that encloses this process and has a limit.
fn list_cgroup_limits(read_file: &impl Fn(&Path) -> Option<String>) -> Vec<(PathBuf, usize)> {
    let mut limits = Vec::new();
    for line in read_file(Path::new("/proc/self/cgroup")).unwrap_or_default().lines() {
        let (mount, group, file_names): (_, _, &[&str]) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            // Above `memory.high`, the kernel throttles the allocating threads.
            [_, "", group] => ("/sys/fs/cgroup", group, &["memory.max", "memory.high"]),
            [_, "memory", group] => ("/sys/fs/cgroup/memory", group, &["memory.limit_in_bytes"]),
            _ => continue,
        };
        // A container can have its own group at the root of the mount. The value `max` is no limit.
        limits.extend(Path::new(group.trim_start_matches('/')).ancestors().filter_map(|ancestor| {
            let directory = Path::new(mount).join(ancestor);
            let read_limit = |file_name| read_file(&directory.join(file_name))?.trim().parse::<usize>().ok();
            let limit_bytes = file_names.iter().filter_map(read_limit).min()?;
            Some((directory, limit_bytes))
        }));
    }
    limits
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_file_in(files: &[(&str, &str)], path: &Path) -> Option<String> {
        let machine = ("/proc/meminfo", "MemTotal:       8 kB\nMemFree: 1 kB\nMemAvailable:   3 kB\n");
        files.iter().chain([&machine]).find(|file| Path::new(file.0) == path).map(|file| file.1.to_owned())
    }

    fn find_limit_in(files: &[(&str, &str)]) -> Option<usize> {
        find_memory_limit(|path| read_file_in(files, path))
    }

    #[test]
    fn only_the_reclaimable_memory_of_a_cgroup_is_available() {
        let find_available_in = |files: &[(&str, &str)]| find_available_bytes(|path| read_file_in(files, path));
        assert_eq!(find_available_in(&[]), Some(3072));
        let version_2 = [
            ("/proc/self/cgroup", "0::/pods/worker\n"),
            ("/sys/fs/cgroup/pods/memory.max", "4096\n"),
            ("/sys/fs/cgroup/pods/memory.current", "4000\n"),
            (
                "/sys/fs/cgroup/pods/memory.stat",
                "anon 2000\nfile 1400\nkernel 400\nsock 200\nshmem 500\ninactive_file 600\nactive_file 300\nslab_reclaimable 100\n",
            ),
        ];
        assert_eq!(find_available_in(&version_2), Some(1096));
        let version_1 = [
            ("/proc/self/cgroup", "4:memory:/\n"),
            ("/sys/fs/cgroup/memory/memory.limit_in_bytes", "2048\n"),
            ("/sys/fs/cgroup/memory/memory.usage_in_bytes", "148\n"),
            (
                "/sys/fs/cgroup/memory/memory.stat",
                "active_file 1\ntotal_rss 30\ntotal_shmem 18\ntotal_inactive_file 60\ntotal_active_file 40\n",
            ),
        ];
        assert_eq!(find_available_in(&version_1), Some(2000));
    }

    #[test]
    fn the_limit_is_the_least_of_the_machine_and_all_enclosing_cgroups() {
        assert_eq!((find_memory_limit(|_| None), find_limit_in(&[])), (None, Some(8192)));
        let version_2 = [
            ("/proc/self/cgroup", "0::/pods/worker\n"),
            ("/sys/fs/cgroup/pods/worker/memory.max", "max\n"),
            ("/sys/fs/cgroup/pods/memory.max", "4096\n"),
        ];
        assert_eq!(find_limit_in(&version_2), Some(4096));
        for (value, expected) in [("1024\n", 1024), ("5000\n", 4096), ("max\n", 4096)] {
            let files = [&version_2[..], &[("/sys/fs/cgroup/pods/memory.high", value)]].concat();
            assert_eq!(find_limit_in(&files), Some(expected));
        }
        for (value, expected) in [("2048\n", 2048), ("9223372036854771712\n", 8192)] {
            let groups = ("/proc/self/cgroup", "5:cpu:/\n4:memory:/docker/1\n0::/\n");
            assert_eq!(
                find_limit_in(&[groups, ("/sys/fs/cgroup/memory/memory.limit_in_bytes", value)]),
                Some(expected)
            );
        }
    }
}
