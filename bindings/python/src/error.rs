//! The client's errors as the exceptions of `farline.errors`.

use farline::Error;
use pyo3::prelude::*;
use pyo3::{PyTypeInfo, import_exception};

macro_rules! exceptions {
    ($($name:ident),*) => {
        $(import_exception!(farline.errors, $name);)*

        pub fn look_up_exceptions(python: Python<'_>) {
            $($name::type_object(python);)*
        }
    };
}

exceptions!(
    BusyError,
    ConnectError,
    FailedError,
    ForkedError,
    GroupChangedError,
    InvalidError,
    LostError,
    NoSuchTableError,
    PartialError,
    PausedError,
    SnapshotTooOldError,
    StoppingError,
    TableExistsError,
    TimedOutError,
    TooLargeError,
    UnknownError,
    WentBackError
);

/// Names an update whose outcome was unknown, to the client that sent it.
#[pyclass(frozen, module = "farline._native")]
pub struct UpdateId(pub Knowledge);

pub enum Knowledge {
    /// The client has to be asked.
    Lacking(farline::UpdateId),
    /// The update had ended when its call was interrupted. This is its outcome's code.
    Ended(i32),
}

#[pymethods]
impl UpdateId {
    #[staticmethod]
    #[pyo3(name = "_ended")]
    fn ended(code: i32) -> UpdateId {
        UpdateId(Knowledge::Ended(code))
    }
}

impl From<farline::UpdateId> for UpdateId {
    fn from(update: farline::UpdateId) -> UpdateId {
        UpdateId(Knowledge::Lacking(update))
    }
}

pub fn exception(error: Error) -> PyErr {
    match error {
        // It carries an exception of the caller's own through the client.
        Error::Io(error) => error.into(),
        other => exception_like(&other),
    }
}

pub fn exception_like(error: &Error) -> PyErr {
    let message = error.to_string();
    match error {
        Error::Invalid(_) => InvalidError::new_err(message),
        Error::NoSuchTable(_) => NoSuchTableError::new_err(message),
        Error::TableExists(_) => TableExistsError::new_err(message),
        Error::TooLarge(_) => TooLargeError::new_err(message),
        Error::Busy => BusyError::new_err(message),
        Error::Connect { .. } => ConnectError::new_err(message),
        Error::TimedOut(_) => TimedOutError::new_err(message),
        Error::Unknown { update, .. } => UnknownError::new_err((message, update.map(UpdateId::from))),
        Error::GroupChanged { is_partial } => GroupChangedError::new_err((message, *is_partial)),
        Error::Paused => PausedError::new_err(message),
        Error::Stopping => StoppingError::new_err(message),
        Error::WentBack { lost } => WentBackError::new_err((message, *lost)),
        Error::Partial(_) => PartialError::new_err(message),
        Error::SnapshotTooOld => SnapshotTooOldError::new_err(message),
        Error::Lost { .. } => LostError::new_err(message),
        _ => FailedError::new_err(message),
    }
}

/// For an exception from a callback. A transaction is run again if its snapshot was too old.
pub fn from_callback(python: Python<'_>, raised: PyErr) -> Error {
    if raised.is_instance(python, &SnapshotTooOldError::type_object(python)) {
        Error::SnapshotTooOld
    } else {
        Error::Io(std::io::Error::other(raised))
    }
}
