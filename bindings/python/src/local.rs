//! A throw-away cluster on this machine.

use crate::error::FailedError;
use crate::guarded::Guarded;
use farline_admin::local::{self, Plan};
use pyo3::prelude::*;
use std::path::PathBuf;

#[pyclass(frozen, module = "farline._native")]
pub struct LocalCluster {
    #[pyo3(get)]
    name: String,
    cluster: Guarded<local::LocalCluster>,
}

#[pymethods]
impl LocalCluster {
    #[new]
    fn new(
        python: Python<'_>,
        program: PathBuf,
        nodes: usize,
        memory_bytes: Option<u64>,
        history_bytes: Option<u64>,
    ) -> PyResult<Self> {
        let plan = Plan { nodes, memory_bytes, history_bytes, ..Plan::default() };
        let cluster = python.detach(|| local::LocalCluster::temporary(&program, plan)).map_err(failed)?;
        Ok(LocalCluster { name: cluster.name().into(), cluster: Guarded::new("cluster", cluster) })
    }

    fn pids(&self, python: Python<'_>) -> PyResult<Vec<u32>> {
        self.cluster.with(python, |cluster| Ok(cluster.pids()))
    }

    fn add_node(&self, python: Python<'_>) -> PyResult<u32> {
        self.cluster.with(python, |cluster| cluster.add_node().map_err(failed))
    }

    fn close(&self, python: Python<'_>) -> PyResult<()> {
        self.cluster.close(python, drop)
    }
}

fn failed(error: anyhow::Error) -> PyErr {
    FailedError::new_err(format!("{error:#}"))
}
