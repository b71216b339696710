//! The client's errors as the exceptions of `farline.errors`.

use farline::Error;
use pyo3::prelude::*;
use pyo3::{PyTypeInfo, import_exception};

/// Imports each exception that is listed, with the error that it stands for and anything that it takes beside a message.
macro_rules! exceptions {
    ($($name:ident $(for $error:pat $(=> $more:expr)?)?,)*) => {
        $(import_exception!(farline.errors, $name);)*

        pub fn look_up_exceptions(python: Python<'_>) {
            $($name::type_object(python);)*
        }

        pub fn exception_like(error: &Error) -> PyErr {
            match error {
                $($($error => $name::new_err((error.to_string(), $($more)?)),)?)*
            }
        }
    };
}

exceptions!(
    ForkedError,
    InvalidError for Error::Invalid(_),
    NoSuchTableError for Error::NoSuchTable(_),
    TableExistsError for Error::TableExists(_),
    TooLargeError for Error::TooLarge(_),
    BusyError for Error::Busy,
    ConnectError for Error::Connect { .. },
    TimedOutError for Error::TimedOut(_),
    UnknownError for Error::Unknown { update, .. } => update.map(UpdateId::from),
    GroupChangedError for Error::GroupChanged { is_partial } => *is_partial,
    PausedError for Error::Paused,
    StoppingError for Error::Stopping,
    WentBackError for Error::WentBack { lost } => *lost,
    PartialError for Error::Partial(_),
    SnapshotTooOldError for Error::SnapshotTooOld,
    LostError for Error::Lost { .. },
    FailedError for _,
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

/// For an exception from a callback. A transaction is run again if its snapshot was too old.
pub fn from_callback(python: Python<'_>, raised: PyErr) -> Error {
    if raised.is_instance(python, &SnapshotTooOldError::type_object(python)) {
        Error::SnapshotTooOld
    } else {
        Error::Io(std::io::Error::other(raised))
    }
}
