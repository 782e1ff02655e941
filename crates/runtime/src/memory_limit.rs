//! The memory that the operating system lets this process use.

use std::path::Path;

/// Returns the least of the machine's memory and the limits of this process's cgroups. Only Linux reports them.
pub fn read_memory_limit_bytes() -> Option<usize> {
    return_if_simulated!(None);
    find_memory_limit(|path| std::fs::read_to_string(path).ok())
}

fn find_memory_limit(read_file: impl Fn(&Path) -> Option<String>) -> Option<usize> {
    let memory_info = read_file(Path::new("/proc/meminfo"))?;
    let total_kib = memory_info.lines().find_map(|line| line.strip_prefix("MemTotal:")?.strip_suffix("kB"))?;
    let mut limit_bytes = total_kib.trim().parse::<usize>().ok()?.saturating_mul(1024);
    for line in read_file(Path::new("/proc/self/cgroup")).unwrap_or_default().lines() {
        let (mount, group, file_name) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => ("/sys/fs/cgroup", group, "memory.max"),
            [_, "memory", group] => ("/sys/fs/cgroup/memory", group, "memory.limit_in_bytes"),
            _ => continue,
        };
        // A container can have its own group at the root of the mount. The value `max` is no limit.
        let ancestors = Path::new(group.trim_start_matches('/')).ancestors();
        let values = ancestors.filter_map(|ancestor| read_file(&Path::new(mount).join(ancestor).join(file_name)));
        limit_bytes = values.filter_map(|value| value.trim().parse().ok()).fold(limit_bytes, usize::min);
    }
    Some(limit_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_limit_in(files: &[(&str, &str)]) -> Option<usize> {
        let files = [files, &[("/proc/meminfo", "MemTotal:       8 kB\nMemFree: 1 kB\n")]].concat();
        find_memory_limit(|path| files.iter().find(|file| Path::new(file.0) == path).map(|file| file.1.to_owned()))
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
        for (value, expected) in [("2048\n", 2048), ("9223372036854771712\n", 8192)] {
            let groups = ("/proc/self/cgroup", "5:cpu:/\n4:memory:/docker/1\n0::/\n");
            assert_eq!(
                find_limit_in(&[groups, ("/sys/fs/cgroup/memory/memory.limit_in_bytes", value)]),
                Some(expected)
            );
        }
    }
}
