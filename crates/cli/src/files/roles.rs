//! What each of a file's columns is to a load. That follows from the titles alone, and is the same in every format.

use anyhow::{Result, anyhow, bail, ensure};
use farline::{FieldSpec, Schema, Type};
use farline_files::is_title_of_row_names;

use super::Column;

/// Where a column gives the ids, each row that is read begins with its own.
pub const ID_BYTES: usize = size_of::<u64>();

/// What is to be read from a file.
#[derive(Clone)]
pub struct Wanted {
    /// All the table's fields, by which titles are known.
    pub table: Schema,
    /// Those that are loaded.
    pub chosen: Schema,
    /// Whether the file may have other columns too.
    pub is_a_choice: bool,
    pub ids: Ids,
    /// Whether the first of those that are loaded is a [name](Column::is_name).
    pub has_names: bool,
}

/// Which records the rows are.
#[derive(Clone, PartialEq)]
pub enum Ids {
    /// One after another, from this one on.
    From(u64),
    /// The column with this title says. With none, the index does.
    Column(String),
    /// The column says that a salvage and `export --surviving` write.
    Exported,
    /// The first column that is loaded has a keyed table's keys, and is no field. Its title is a default unless `is_named`.
    Keys { is_named: bool },
}

impl Wanted {
    pub fn has_ids(&self) -> bool {
        matches!(self.ids, Ids::Column(_) | Ids::Exported)
    }

    /// The title of the column that has the keys.
    fn key_title(&self) -> Option<&str> {
        self.chosen
            .fields()
            .next()
            .filter(|_| matches!(self.ids, Ids::Keys { .. }))
            .map(|(key, _)| &*key.name)
    }

    /// Whether an untitled index is to give the ids or the keys.
    pub fn needs_row_names(&self) -> bool {
        self.ids == Ids::Column(String::new()) || self.key_title() == Some("")
    }

    /// Where a row that has been read has the fields.
    pub fn start(&self) -> usize {
        if self.has_ids() { ID_BYTES } else { 0 }
    }

    pub fn row_bytes(&self) -> usize {
        self.start() + self.chosen.record_bytes()
    }
}

pub struct Title {
    pub text: String,
    pub origin: Origin,
}

/// What a file's metadata says that a column is.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Origin {
    #[default]
    Unsaid,
    Index,
    /// An index that the metadata alone holds.
    Range,
}

impl From<String> for Title {
    fn from(text: String) -> Title {
        Title { text, origin: Origin::Unsaid }
    }
}

impl Title {
    fn is_untitled(&self) -> bool {
        matches!(&*self.text, "" | "__null_dask_index__") || self.text.starts_with("__index_level_")
    }

    fn is_of_row_names(&self) -> bool {
        self.is_untitled() || is_title_of_row_names(self.text.as_bytes())
    }

    /// Without its case and its blanks. An index has the same however it is stored.
    fn key(&self) -> String {
        if self.is_untitled() { String::new() } else { self.text.trim().to_lowercase() }
    }

    fn is_id(&self) -> bool {
        self.key().trim_start_matches('_') == "id"
    }
}

/// A column that says, or may say, which record a row is.
#[derive(Clone, Default)]
pub struct Marker {
    pub position: usize,
    /// What `--id-column` calls it.
    pub title: String,
    pub claim: Claim,
    pub origin: Origin,
}

/// How much such a column says.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Claim {
    /// It gives the ids.
    Ids,
    /// It could be the index that is to give them as well as the one that does, so it must say the same.
    Rival,
    /// It is called `id`, so it must count the rows.
    CalledId,
    /// It must count the rows, as far as it has integers.
    Index,
    /// It says nothing, unless it has just the records' ids in another order.
    #[default]
    Perhaps,
}

/// The columns that are read. Any others are left out.
pub struct Roles {
    /// How many there are in all.
    pub width: usize,
    /// The position of each chosen field's column, in the order of the fields.
    pub fields: Vec<(usize, Column)>,
    pub markers: Vec<Marker>,
}

impl Roles {
    pub fn of(wanted: &Wanted, titles: &[Title]) -> Result<Roles> {
        let ids = match &wanted.ids {
            Ids::From(_) | Ids::Keys { .. } => None,
            Ids::Column(name) => Some(find_named(name, titles)?),
            Ids::Exported => Some(find_exported(&wanted.table, titles)?),
        };
        let asks_for_index = matches!(&wanted.ids, Ids::Column(name) if name.trim().is_empty());
        let mut columns = Column::all_from(&wanted.chosen, wanted.start());
        columns[0].is_name = wanted.has_names;
        let (mut positions, mut markers) = (vec![None; columns.len()], Vec::new());
        let keys = wanted.key_title().map(|title| find_keys(wanted, title, titles)).transpose()?;
        positions[0] = keys;
        for (position, title) in titles.iter().enumerate() {
            let (gives_ids, gives_keys) = (ids == Some(position), keys == Some(position));
            let field = match gives_ids || gives_keys || title.is_id() {
                true => own_field(&wanted.table, title, titles),
                false => Column::find(&wanted.table, &title.text),
            };
            let mut fields = usize::from(keys.is_some())..columns.len();
            if let Some(index) = fields.find(|&index| Some(&*columns[index].name) == field) {
                let name = &columns[index].name;
                ensure!(positions[index].replace(position).is_none(), "it has two columns {name:?}");
            }
            if let Some((field, _)) =
                wanted.table.fields().find(|(it, _)| gives_ids && Some(&*it.name) == field)
            {
                // Its hexadecimal digits could pass for decimal ones.
                let FieldSpec { name, kind, .. } = field;
                ensure!(
                    !matches!(kind, Type::Bytes(_)),
                    "field {name:?} is {kind}, so it cannot give the ids"
                );
            }
            let claim = match field {
                _ if gives_ids => Some(Claim::Ids),
                _ if gives_keys => None,
                Some(_) => (title.origin != Origin::Unsaid && ids.is_none()).then_some(Claim::Perhaps),
                None if asks_for_index && title.is_of_row_names() => Some(Claim::Rival),
                None => claim_of_other(wanted, title, position)?.filter(|_| ids.is_none()),
            };
            // Keys alone place the rows, so nothing else says which record one is.
            markers.extend(claim.filter(|_| keys.is_none()).map(|claim| Marker {
                position,
                title: if gives_ids && asks_for_index { String::new() } else { title.key() },
                claim,
                origin: title.origin,
            }));
        }
        let fields = positions.into_iter().zip(columns).map(|(position, column)| match position {
            Some(position) => Ok((position, column)),
            None => bail!("it has no column {:?}", column.name),
        });
        Ok(Roles { width: titles.len(), fields: fields.collect::<Result<_>>()?, markers })
    }
}

/// For a column that is no field of the table.
fn claim_of_other(wanted: &Wanted, title: &Title, position: usize) -> Result<Option<Claim>> {
    if !(wanted.is_a_choice || title.is_of_row_names() || title.origin == Origin::Range) {
        let fields = Vec::from_iter(wanted.table.fields().map(|(field, _)| field.name.as_str())).join(", ");
        let option = if wanted.key_title().is_some() { "--key-column" } else { "--id-column" };
        bail!("it has a column {:?}, and the table has only {fields}; see --fields and {option}", title.text);
    }
    let key = title.key();
    let is_like_ids =
        ["id", "ids", "idx", "index", "key", "node", "vertex"].iter().any(|end| key.ends_with(end));
    Ok(if title.is_id() {
        Some(Claim::CalledId)
    } else if title.origin != Origin::Unsaid || title.is_of_row_names() || (position == 0 && key == "index") {
        Some(Claim::Index)
    } else {
        // In CSV and NumPy, an index that has a name is a first column like any other.
        (position == 0 || is_like_ids).then_some(Claim::Perhaps)
    })
}

/// The field that a column stands for, unless another column has that field's very name, as `ID` has beside `id`.
fn own_field<'a>(table: &'a Schema, title: &Title, titles: &[Title]) -> Option<&'a str> {
    let field = Column::find(table, &title.text);
    field.filter(|&name| name == title.text || titles.iter().all(|other| other.text != name))
}

fn find_named(name: &str, titles: &[Title]) -> Result<usize> {
    let key = name.trim().to_lowercase();
    let closest_first: [&dyn Fn(&Title) -> bool; 4] = [
        &|title| title.text == name && !name.is_empty(),
        &|title| title.key() == key,
        &|title| key.is_empty() && title.origin != Origin::Unsaid,
        &|title| key.is_empty() && title.is_of_row_names(),
    ];
    for fits in closest_first {
        match Vec::from_iter((0..titles.len()).filter(|&position| fits(&titles[position])))[..] {
            [] => {}
            [position] => return Ok(position),
            _ => bail!("it has two columns {name:?}, and only one can say which record a row is"),
        }
    }
    bail!("it has no column {name:?}")
}

/// An export has the keys under `key`, after as many underscores as set that apart from the fields of its own table.
fn find_keys(wanted: &Wanted, title: &str, titles: &[Title]) -> Result<usize> {
    if wanted.ids == (Ids::Keys { is_named: true }) {
        return find_named(title, titles);
    }
    let position = find_named(title, titles).map_err(|error| anyhow!("{error}; see --key-column"))?;
    let is_rival = |other: &&Title| {
        other.key() != title
            && other.key().trim_start_matches('_') == "key"
            && Column::find(&wanted.table, &other.text).is_none()
    };
    match titles.iter().find(is_rival) {
        None => Ok(position),
        Some(Title { text, .. }) => {
            bail!(
                "two of its columns may have the keys; give --key-column '{text}' or --key-column '{title}'"
            )
        }
    }
}

/// Its title is `id`, after as many underscores as set it apart from the fields.
fn find_exported(table: &Schema, titles: &[Title]) -> Result<usize> {
    let Some(position) = titles.iter().position(Title::is_id) else { bail!("it has no column \"id\"") };
    if own_field(table, &titles[position], titles).is_none() {
        return Ok(position);
    }
    // The columns may have been moved since.
    let title = &titles[position].text;
    let is_apart = |other: &Title| {
        other.is_id() && other.text.len() > title.len() && own_field(table, other, titles).is_none()
    };
    match titles.iter().position(is_apart) {
        Some(position) => Ok(position),
        None => bail!(
            "its column {title:?} may be the table's own field; if it has the records' ids, give --id-column '{title}'"
        ),
    }
}
