//! A manifest as format 2 stores it: that of format 1, and which of the counters are bounded. This type never changes.

use super::{format, format_1};
use farline_protocol::model::schema::Schema;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
#[serde(rename = "Manifest2")]
pub struct Manifest {
    rest: format_1::Manifest,
    /// Their names, for each table.
    bounded: Vec<Vec<String>>,
}

impl From<&format::Manifest> for Manifest {
    fn from(manifest: &format::Manifest) -> Manifest {
        let names = |schema: &Schema| schema.bounded_fields().map(|(field, _)| field.name.clone()).collect();
        let bounded = manifest.contents.tables.iter().map(|table| names(&table.schema)).collect();
        Manifest { rest: manifest.into(), bounded }
    }
}

impl From<Manifest> for format::Manifest {
    fn from(Manifest { rest, bounded }: Manifest) -> format::Manifest {
        let mut manifest = format::Manifest::from(rest);
        for (table, names) in manifest.contents.tables.iter_mut().zip(bounded) {
            let fields = table.schema.fields().map(|(field, _)| field);
            table.schema = fields
                .fold(Schema::new(), |schema, it| schema.with_any(it.clone(), names.contains(&it.name)));
        }
        manifest
    }
}
