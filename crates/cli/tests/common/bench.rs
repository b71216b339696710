//! A run of `farline bench` that a test can watch and disturb.

use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::process::{Child, ChildStderr, Command, Stdio};

use serde_json::Value;

use super::children;

pub struct Run {
    pub child: Child,
    errors: BufReader<ChildStderr>,
}

impl Run {
    pub fn start(mut command: Command, arguments: &str) -> Self {
        command.args(["bench", "--json"]).args(arguments.split_whitespace());
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        Self { errors: BufReader::new(child.stderr.take().unwrap()), child }
    }

    pub fn await_measuring(&mut self) {
        let mut lines = (&mut self.errors).lines().map(Result::unwrap).inspect(|line| eprintln!("{line}"));
        assert!(lines.any(|line| line == "measuring"), "the run ended early");
    }

    /// The workers, oldest first.
    pub fn workers(&self) -> Vec<u32> {
        let is_worker = |pid: &u32| {
            fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|line| line.contains("bench-worker"))
        };
        children(&self.child).into_iter().filter(is_worker).collect()
    }

    /// Whether it succeeded, its JSON, and the rest of its standard error.
    pub fn finish(mut self) -> (bool, Value, String) {
        let (mut errors, mut output) = (String::new(), String::new());
        self.errors.read_to_string(&mut errors).unwrap();
        self.child.stdout.take().unwrap().read_to_string(&mut output).unwrap();
        eprintln!("{errors}{output}");
        let report = output.lines().last().map_or(Value::Null, |line| serde_json::from_str(line).unwrap());
        (self.child.wait().unwrap().success(), report, errors)
    }

    pub fn finish_clean(self) -> Value {
        let (succeeded, report, _) = self.finish();
        assert!(succeeded);
        assert_eq!(report["violations"], 0);
        report
    }

    /// The kinds of violation that it found, in alphabetical order.
    pub fn finish_caught(self) -> Vec<String> {
        let (succeeded, report, _) = self.finish();
        assert!(!succeeded);
        assert!(number(&report, "violations") > 0.0);
        let mut kinds: Vec<String> = report["findings"].as_object().unwrap().keys().cloned().collect();
        kinds.sort();
        kinds
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

pub fn number(report: &Value, field: &str) -> f64 {
    report[field].as_f64().unwrap_or_else(|| panic!("{field} is not a number"))
}
