//! Finds a command's program and interpreter as `execvp` and the kernel do, without running either.

use std::env;
use std::fs::File;
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

/// The kernel reads this much of a script to find its `#!` line.
const SCRIPT_HEADER_BYTES: u64 = 256;

/// Fails if `program`, started in `working_directory`, or the interpreter in its `#!` line is not an executable file.
pub(crate) fn require_program(program: &str, working_directory: &Path) -> Result<()> {
    let path = find_program(program, working_directory)
        .with_context(|| format!("the program {program:?} is missing or not executable"))?;
    for interpreter in list_interpreters(&path) {
        find_program(&interpreter, working_directory)
            .with_context(|| format!("the interpreter {interpreter:?} of {program:?} is missing or not executable"))?;
    }
    Ok(())
}

fn find_program(program: &str, working_directory: &Path) -> Option<PathBuf> {
    let directories = match program.contains('/') {
        true => vec![PathBuf::new()],
        false => env::split_paths(&env::var_os("PATH").unwrap_or("/bin:/usr/bin".into())).collect(),
    };
    let mut paths = directories.into_iter().map(|directory| working_directory.join(directory).join(program));
    paths.find(|path| path.metadata().is_ok_and(|file| file.is_file() && file.permissions().mode() & 0o111 != 0))
}

/// Lists the interpreter of the script at `path` and, if that is `env` without options, the program that it starts.
fn list_interpreters(path: &Path) -> Vec<String> {
    let mut header = Vec::new();
    // A binary can be executable but not readable.
    File::open(path).and_then(|file| file.take(SCRIPT_HEADER_BYTES).read_to_end(&mut header)).ok();
    let line = header.strip_prefix(b"#!").and_then(|rest| rest.split(|&byte| byte == b'\n').next());
    let line = line.and_then(|line| str::from_utf8(line).ok()).unwrap_or_default();
    // The kernel does not take a carriage return for a separator.
    let words: Vec<_> = line.split([' ', '\t']).filter(|word| !word.is_empty()).map(String::from).collect();
    match &words[..] {
        [env, program] if env.ends_with("/env") && !program.starts_with('-') && !program.contains('=') => words,
        _ => words.into_iter().take(1).collect(),
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn program_is_refused_only_if_it_or_its_interpreter_is_missing() {
        let directory = tempfile::tempdir().unwrap();
        let get_error = |program| require_program(program, directory.path()).err().map(|error| error.to_string());
        assert_eq!([get_error("sh"), get_error("/bin/sh")], [None, None]);
        assert!(get_error("absent-program").unwrap().contains("\"absent-program\" is missing"));
        for (first_line, mode, expected) in [
            ("#!/bin/sh", 0o755, None),
            ("#! /bin/sh -e", 0o755, None),
            ("#!/usr/bin/env sh", 0o755, None),
            ("#!/usr/bin/env -S sh -e", 0o755, None),
            ("true", 0o755, None),
            ("#!/bin/sh", 0o644, Some("the program \"./check\"")),
            ("#!/absent/sh", 0o755, Some("the interpreter \"/absent/sh\"")),
            ("#!/usr/bin/env absent-program", 0o755, Some("the interpreter \"absent-program\"")),
            ("#!/bin/sh\r", 0o755, Some("the interpreter \"/bin/sh\\r\"")),
        ] {
            let path = directory.path().join("check");
            fs::write(&path, format!("{first_line}\necho 1\n")).unwrap();
            fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
            let error = get_error("./check");
            assert_eq!(
                error.as_ref().map(|error| error.split(" of ").next().unwrap().split(" is ").next().unwrap()),
                expected
            );
        }
    }
}
