//! What the machine, or the container, allows this process, and how much memory it holds.

use std::path::Path;

/// The machine's memory, or the limit of the process's control group if that is lower. Only Linux says.
pub fn available_memory() -> Option<u64> {
    available(|path| std::fs::read_to_string(path).ok())
}

/// The process's resident memory. Only Linux says.
pub fn resident_memory() -> Option<u64> {
    let pages =
        std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse::<u64>().ok()?;
    Some(pages * page_bytes())
}

/// The part of that which no file backs, and so the kernel cannot take back.
pub(crate) fn anonymous_memory() -> Option<u64> {
    Some(anonymous_pages(&std::fs::read_to_string("/proc/self/statm").ok()?)? * page_bytes())
}

/// The same in pages, given the text of `/proc/self/statm`. It does not allocate.
pub(crate) fn anonymous_pages(statm: &str) -> Option<u64> {
    let mut fields = statm.split_ascii_whitespace();
    let resident: u64 = fields.nth(1)?.parse().ok()?;
    resident.checked_sub(fields.next()?.parse().ok()?)
}

/// How many files the process may have open, if there is a limit.
pub fn open_files_limit() -> Option<u64> {
    rustix::process::getrlimit(rustix::process::Resource::Nofile).current
}

/// The size of a page, in which `/proc` counts.
pub fn page_bytes() -> u64 {
    static BYTES: std::sync::OnceLock<u64> = std::sync::OnceLock::new();
    let read = || {
        let maps = std::fs::File::open("/proc/self/smaps").ok()?;
        let mut lines =
            std::io::BufRead::lines(std::io::BufReader::new(maps)).map_while(Result::ok);
        let line = lines.find(|line| line.starts_with("KernelPageSize:"))?;
        Some(line.split_whitespace().nth(1)?.parse::<u64>().ok()? << 10)
    };
    *BYTES.get_or_init(|| read().unwrap_or(4096))
}

fn available(read: impl Fn(&Path) -> Option<String>) -> Option<u64> {
    let machine = read("/proc/meminfo".as_ref())?;
    let machine = machine.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
    let mut least = machine.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10;
    // Each line is `id:controllers:path`. Version 2 of control groups has one line, with no controllers.
    for line in read("/proc/self/cgroup".as_ref()).unwrap_or_default().lines() {
        let (root, files, group) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => ("/sys/fs/cgroup", &["memory.max", "memory.high"][..], group),
            [_, names, group] if names.split(',').any(|name| name == "memory") => {
                ("/sys/fs/cgroup/memory", &["memory.limit_in_bytes"][..], group)
            }
            _ => continue,
        };
        // The limit may be on any group above: systemd puts it on a service or a slice, a container on its root.
        for group in Path::new(group.trim_start_matches('/')).ancestors() {
            let limit = |file| read(&Path::new(root).join(group).join(file))?.trim().parse().ok();
            least = files.iter().filter_map(limit).fold(least, u64::min);
        }
    }
    Some(least)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_of_the_machine_and_every_enclosing_group_counts() {
        for (case, group, file, limit, expected) in [
            ("no limit", "0::/", "memory.max", "max", 8192),
            ("a container", "0::/", "memory.max", "1000\n", 1000),
            ("a service", "0::/a.slice/b.service", "a.slice/b.service/memory.max", "900", 900),
            ("its slice", "0::/a.slice/b.service", "a.slice/memory.high", "800", 800),
            ("version 1", "4:memory:/docker/c", "memory/memory.limit_in_bytes", "700", 700),
            ("above the machine's", "0::/", "memory.max", "9000", 8192),
        ] {
            let read = |path: &Path| match path.to_str()? {
                "/proc/meminfo" => Some("MemTotal:   8 kB\n".into()),
                "/proc/self/cgroup" => Some(group.into()),
                _ => (path == Path::new("/sys/fs/cgroup").join(file)).then(|| limit.into()),
            };
            assert_eq!(available(read), Some(expected), "{case}");
        }
    }
}
