//! Running a cluster day to day: the commands, the figures, and the documents' examples.

mod common;

mod operating {
    mod documents;
    mod files;
    mod guide;
    mod lab;
    mod metrics;
    mod readme;
    mod records;
    mod top;
}
