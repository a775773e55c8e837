//! Confines a reference command with Landlock and its own mounts, so that it can neither read nor change a node's files.

use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

use anyhow::{Context, Result, ensure};
use landlock::{
    ABI, Access, AccessFs, BitFlags, CompatLevel, Compatible, Ruleset, RulesetAttr, RulesetCreated, RulesetCreatedAttr,
    Scope, path_beneath_rules,
};
use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities};
use tempfile::TempDir;

use crate::TaskBundle;
use crate::mounts::{HAS_MOUNT_NAMESPACES, Mount, add_mounts};
use crate::programs::require_program;
use crate::scheduling_filter::SchedulingFilter;

/// An older kernel enforces the rights that it knows. The first version already covers reading.
const LANDLOCK_ABI: ABI = ABI::V6;
/// Landlock itself closes `/proc/PID/{mem,fd,root,environ}` of every process outside the sandbox.
const SYSTEM_PATHS: [&str; 12] = [
    "/usr",
    "/bin",
    "/sbin",
    "/lib",
    "/lib32",
    "/lib64",
    "/etc",
    "/opt",
    "/nix",
    "/proc",
    "/sys",
    "/run/systemd/resolve",
];
const DEVICE_PATHS: [&str; 5] = ["/dev/null", "/dev/zero", "/dev/random", "/dev/urandom", SHARED_MEMORY_PATH];
/// Python's `multiprocessing` creates its semaphores here.
const SHARED_MEMORY_PATH: &str = "/dev/shm";
/// A node's own secrets, such as a passphrase or the keys of a bucket.
const SECRET_VARIABLE_PREFIXES: [&str; 2] = ["PESSIMIST_", "AWS_"];

/// What a node's commands may use, besides installed software and their own copy of the task.
#[derive(Clone, Debug)]
pub struct Sandbox {
    /// Holds a directory for each running call.
    pub scratch_directory: PathBuf,
    /// A command may read and write beneath these.
    pub allowed_paths: Vec<PathBuf>,
    /// A command cannot read a file beneath these, even if they are beneath a path that it may use.
    pub denied_paths: Vec<PathBuf>,
}

/// A directory with a fresh copy of a bundle, which is removed on drop.
pub struct BundleCopy(pub(crate) TempDir);

impl BundleCopy {
    pub fn get_task_path(&self) -> PathBuf {
        self.0.path().join("task")
    }
}

impl Drop for BundleCopy {
    fn drop(&mut self) {
        remove_tree(self.0.path()).ok();
    }
}

/// Unlike `remove_dir_all`, it also removes the entries of a directory that a command has made read-only.
fn remove_tree(root: &Path) -> io::Result<()> {
    let mut directories = vec![root.to_owned()];
    while let Some(directory) = directories.pop() {
        fs::set_permissions(&directory, fs::Permissions::from_mode(0o700)).ok();
        directories.extend(list_entries(&directory).filter(|path| !path.is_symlink() && path.is_dir()));
    }
    fs::remove_dir_all(root)
}

impl Sandbox {
    /// Removes the directories of calls that a killed node has left.
    pub fn remove_scratch_directory(&self) -> io::Result<()> {
        remove_tree(&self.scratch_directory)
    }

    /// Whether a command is kept from changing the mode of the node's files, and from the node's `/dev/shm`.
    pub fn has_own_mounts() -> bool {
        *HAS_MOUNT_NAMESPACES
    }

    /// For a process that holds no keys, and runs its own user's command.
    pub fn allow_everything() -> Self {
        Self { scratch_directory: env::temp_dir(), allowed_paths: vec!["/".into()], denied_paths: Vec::new() }
    }

    pub fn copy_bundle(&self, bundle: &TaskBundle) -> Result<BundleCopy> {
        let parent = std::path::absolute(&self.scratch_directory)?;
        let directory = fs::create_dir_all(&parent).and_then(|()| tempfile::tempdir_in(&parent));
        let copy = BundleCopy(directory.with_context(|| format!("cannot create a directory in {}", parent.display()))?);
        bundle.write_files(&copy.get_task_path())?;
        Ok(copy)
    }

    /// Returns why this machine cannot start the bundle's command, if its program or interpreter is missing.
    pub fn find_missing_program(&self, bundle: &TaskBundle) -> Result<Option<anyhow::Error>> {
        let Some(program) = bundle.get_task().reference.command.iter().flatten().next() else { return Ok(None) };
        let copy = self.copy_bundle(bundle)?;
        Ok(require_program(program, &copy.get_task_path()).err())
    }

    /// Fails if the kernel cannot confine a command, unless `allowed_paths` has `/`.
    pub fn check_support(&self) -> Result<()> {
        let ruleset = Ruleset::default().set_compatibility(CompatLevel::HardRequirement);
        ensure!(
            ruleset.handle_access(AccessFs::ReadFile).is_ok() || self.allowed_paths.contains(&"/".into()),
            "this kernel has no Landlock, so the reference command could read the node's keys; enable Landlock, or set \
             sandbox.allowed_paths = [\"/\"] in coordinator.toml"
        );
        Ok(())
    }

    /// Restricts `command` to the paths of this sandbox and `call_directory`.
    pub(crate) fn confine_command(&self, command: &mut Command, call_directory: &Path) -> Result<()> {
        self.check_support()?;
        let all_rights = AccessFs::from_all(LANDLOCK_ABI);
        let write_rights = all_rights & !(AccessFs::MakeBlock | AccessFs::MakeChar);
        let mut ruleset = Ruleset::default()
            .handle_access(all_rights)?
            .scope(Scope::from_all(LANDLOCK_ABI))?
            .create()?
            .add_rules(path_beneath_rules([call_directory], write_rights))?;
        let denied_paths = resolve_paths(self.denied_paths.iter().cloned());
        let read_paths = SYSTEM_PATHS.map(PathBuf::from).into_iter().chain(list_software_paths(command));
        let write_paths = DEVICE_PATHS.map(PathBuf::from).into_iter().chain(self.allowed_paths.iter().cloned());
        for (paths, rights) in
            [(resolve_paths(read_paths), AccessFs::from_read(LANDLOCK_ABI)), (resolve_paths(write_paths), write_rights)]
        {
            for path in paths {
                ruleset = allow_path(ruleset, &path, rights, &denied_paths)?;
            }
        }
        if Self::has_own_mounts() {
            let mounts = self.list_mounts(call_directory, denied_paths)?;
            // A rule applies to a directory, and not to its path, so each new mount needs its own.
            let moved_paths = mounts.iter().filter(|mount| mount.source != mount.target).map(|mount| &mount.source);
            ruleset = ruleset.add_rules(path_beneath_rules(moved_paths, write_rights))?;
            let working_directory = command.get_current_dir().unwrap_or(call_directory).to_owned();
            add_mounts(command, mounts, &working_directory)?;
        }
        for (name, _) in env::vars_os() {
            if SECRET_VARIABLE_PREFIXES.iter().any(|prefix| name.as_encoded_bytes().starts_with(prefix.as_bytes())) {
                command.env_remove(name);
            }
        }
        let (mut ruleset, filter) = (Some(ruleset), SchedulingFilter::new());
        let restrict_child = move || {
            // With its capabilities, root could read the node's memory through /proc/kcore.
            let empty = CapabilitySet::empty();
            set_capabilities(None, CapabilitySets { effective: empty, permitted: empty, inheritable: empty })?;
            ruleset.take().map(RulesetCreated::restrict_self).transpose().map_err(|_| io::Error::last_os_error())?;
            filter.install_filter();
            Ok(())
        };
        // SAFETY: the closure makes only system calls and does not allocate, so it is safe between fork and exec.
        unsafe { command.pre_exec(restrict_child) };
        Ok(())
    }

    /// A later mount overrides the earlier ones beneath its path.
    fn list_mounts(&self, call_directory: &Path, denied_paths: Vec<PathBuf>) -> io::Result<Vec<Mount>> {
        let (mut allowed_paths, call_directory) =
            (resolve_paths(self.allowed_paths.clone()), call_directory.canonicalize()?);
        let mut shared_memory = Path::new(SHARED_MEMORY_PATH).canonicalize().ok();
        // A directory of the call's own would hide the call's files, and its rule would cover a denied path in it.
        let is_related = |shared: &mut PathBuf| {
            let is_needed = |path: &PathBuf| {
                shared.starts_with(path)
                    || path.starts_with(&*shared)
                        && denied_paths.iter().any(|denied| denied.starts_with(path) || path.starts_with(denied))
            };
            call_directory.starts_with(&*shared) || allowed_paths.iter().any(is_needed)
        };
        let visible_shared_memory = shared_memory.take_if(is_related);
        allowed_paths.extend(visible_shared_memory);
        let mut mounts = vec![Mount::from_path("/".into(), allowed_paths.contains(&"/".into()))];
        mounts.extend(allowed_paths.iter().map(|path| Mount::from_path(path.clone(), true)));
        mounts.extend(denied_paths.into_iter().map(|path| Mount::from_path(path, false)));
        mounts.push(Mount::from_path(call_directory.clone(), true));
        if let Some(target) = shared_memory {
            let source = call_directory.join(".shm");
            fs::create_dir(&source)?;
            for path in &allowed_paths {
                let Ok(mount_point) = path.strip_prefix(&target).map(|name| source.join(name)) else { continue };
                if path.is_dir() {
                    fs::create_dir_all(&mount_point)?;
                } else {
                    fs::create_dir_all(mount_point.parent().expect("it is in `source`"))?;
                    fs::write(&mount_point, [])?;
                }
                mounts.push(Mount { source: path.clone(), target: mount_point, is_writable: true });
            }
            mounts.push(Mount { source, target, is_writable: true });
        }
        Ok(mounts)
    }
}

/// Landlock can only grant a whole subtree. So an ancestor of a denied path gets no right to read files, and its other
/// entries get their own rules.
fn allow_path(
    mut ruleset: RulesetCreated,
    path: &Path,
    rights: BitFlags<AccessFs>,
    denied_paths: &[PathBuf],
) -> Result<RulesetCreated> {
    if denied_paths.iter().any(|denied| path.starts_with(denied)) {
        return Ok(ruleset);
    }
    if !denied_paths.iter().any(|denied| denied.starts_with(path)) {
        return Ok(ruleset.add_rules(path_beneath_rules([path], rights))?);
    }
    ruleset = ruleset.add_rules(path_beneath_rules([path], rights & !(AccessFs::ReadFile | AccessFs::Execute)))?;
    // A rule for a link would apply to its target.
    for entry in list_entries(path).filter(|entry| !entry.is_symlink()) {
        ruleset = allow_path(ruleset, &entry, rights, denied_paths)?;
    }
    Ok(ruleset)
}

/// Returns the search paths, and the installation prefixes of the programs in them, such as a virtual environment and
/// the interpreter that it links to.
fn list_software_paths(command: &Command) -> Vec<PathBuf> {
    let split_variable = |name| env::var_os(name).map_or(Vec::new(), |value| env::split_paths(&value).collect());
    let program = Path::new(command.get_program());
    let mut program_directories = split_variable("PATH");
    program_directories.extend(program.parent().map(PathBuf::from));
    let mut program_directories = resolve_paths(program_directories.into_iter().filter(|path| path.is_absolute()));
    program_directories.retain(|directory| !SYSTEM_PATHS.iter().any(|path| directory.starts_with(path)));
    let programs = resolve_paths(program_directories.iter().flat_map(|directory| list_entries(directory)));
    let find_prefix = |program: &PathBuf| {
        let prefix = program.parent().filter(|directory| directory.ends_with("bin"))?.parent()?;
        (prefix.parent().is_some() && prefix.join("lib").is_dir()).then(|| prefix.to_owned())
    };
    let mut paths: Vec<_> = programs.iter().filter_map(find_prefix).collect();
    // A version manager such as pyenv keeps its interpreters beside its `shims`.
    let shim_directories = split_variable("PATH").into_iter().filter(|directory| directory.ends_with("shims"));
    paths.extend(shim_directories.filter_map(|directory| directory.parent().map(PathBuf::from)));
    paths.extend(["PATH", "PYTHONPATH", "LD_LIBRARY_PATH", "LD_PRELOAD"].into_iter().flat_map(split_variable));
    paths.retain(|path| path.is_absolute());
    paths
}

fn list_entries(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// Resolves links, and omits duplicates and paths that do not exist.
fn resolve_paths(paths: impl IntoIterator<Item = PathBuf>) -> Vec<PathBuf> {
    let paths: std::collections::BTreeSet<_> = paths.into_iter().filter_map(|path| path.canonicalize().ok()).collect();
    paths.into_iter().collect()
}
