//! Reports as text, and handles for another process. Those name a table or a state, and give no access to it.

use crate::error::InvalidError;
use pyo3::prelude::*;
use serde::{Serialize, de::DeserializeOwned};

pub fn json(value: impl Serialize) -> String {
    serde_json::to_string(&value).expect("it is plain data")
}

pub fn handle<T: DeserializeOwned>(text: &str) -> PyResult<T> {
    serde_json::from_str(text).map_err(|error| {
        InvalidError::new_err(format!(
            "the pickle is damaged, or is from another version of farline: {error}"
        ))
    })
}
