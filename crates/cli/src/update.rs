//! `farline update`: changes records as one step, if its conditions hold.

use std::process::ExitCode;

use anyhow::{Context, Result};
use farline::{Comparison, Field, InHand, Outcome, Table, Untyped, Update};
use farline_workers::println;

use crate::cluster::ClusterArguments;
use crate::{exit, value};

/// In both lists, a sign comes before those that are a part of it.
const COMPARISONS: [(&str, Comparison); 7] = [
    ("==", Comparison::Equal),
    ("!=", Comparison::Unequal),
    ("<=", Comparison::LessOrEqual),
    (">=", Comparison::GreaterOrEqual),
    ("=", Comparison::Equal),
    ("<", Comparison::Less),
    (">", Comparison::Greater),
];
const CHANGES: [(&str, Change); 3] = [("+=", Change::Add), ("-=", Change::Subtract), ("=", Change::Set)];

#[derive(Clone, Copy)]
enum Change {
    Add,
    Subtract,
    Set,
}

#[derive(clap::Args)]
#[command(after_help = exit::STATUSES)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The table's name
    table: String,
    /// The changes, such as 7.label=42, 42.total+=5 or 0.total-=5
    #[arg(required_unless_present_any = ["min", "max", "fetch"], value_name = "ID.FIELD=VALUE")]
    changes: Vec<String>,
    /// A condition, such as 7.label==0 or '7.weight>=5', on a plain field or a bounded counter; may be repeated
    #[arg(long = "if", value_name = "CONDITION")]
    conditions: Vec<String>,
    /// After the changes, lower a field to this value unless it is less already; may be repeated
    #[arg(long, value_name = "ID.FIELD=VALUE")]
    min: Vec<String>,
    /// After those, raise a field to this value unless it is greater already; may be repeated
    #[arg(long, value_name = "ID.FIELD=VALUE")]
    max: Vec<String>,
    /// Last of all, add to a bounded counter, as in 0.next+=1, and print what it held just before; may be repeated
    #[arg(long, value_name = "ID.FIELD+=AMOUNT")]
    fetch: Vec<String>,
}

pub fn run(
    Arguments { cluster, table, changes, conditions, min, max, fetch }: Arguments,
) -> Result<ExitCode> {
    // Connecting may take a whole failover. A stop in it is a pause of the update.
    let work = InHand::begin();
    let mut client = cluster.connect_for_change()?;
    let (table, mut update) = (client.open_table(&table)?, Update::new());
    let name = table.name();
    crate::keyed::refuse_part(&client, name)?;
    anyhow::ensure!(
        !farline_keyed::KeyedTable::is_head(&table),
        "table {name:?} is a keyed table: change it with `farline load`"
    );
    for text in &conditions {
        let Term { id, field, sign, value, .. } =
            Term::parse(&table, text, &COMPARISONS).context(text.clone())?;
        update.require(id, field, sign, &value);
    }
    for text in &changes {
        let Term { id, field, sign, mut value, .. } =
            Term::parse(&table, text, &CHANGES).context(text.clone())?;
        match sign {
            Change::Set => update.set(id, field, &value),
            Change::Add => update.add_untyped(id, field, &value),
            Change::Subtract => {
                value::negate(field.kind(), &mut value);
                update.add_untyped(id, field, &value)
            }
        };
    }
    let extremes = min.iter().map(|text| (text, true)).chain(max.iter().map(|text| (text, false)));
    for (text, is_min) in extremes {
        let Term { id, field, value, .. } = Term::parse(&table, text, &[("=", ())]).context(text.clone())?;
        if is_min {
            update.min(id, field, &value)
        } else {
            update.max(id, field, &value)
        };
    }
    let mut receipts = Vec::new();
    for text in &fetch {
        let mut term = Term::parse(&table, text, &[("+=", false), ("-=", true)]).context(text.clone())?;
        if term.sign {
            value::negate(term.field.kind(), &mut term.value);
        }
        receipts.push((update.fetch_add(term.id, term.field, &term.value), term));
    }
    client.count_calls_from(Some(work.handover()));
    match client.update(update)? {
        Outcome::Committed => println!("committed"),
        Outcome::Refused { condition } => {
            println!("refused: {} does not hold", conditions[condition]);
            return Ok(exit::REFUSED.into());
        }
    }
    for (receipt, Term { id, name, field, .. }) in receipts {
        let (mut line, before) =
            (format!("{id}.{name} was "), receipt.bytes().expect("the update has committed"));
        field.kind().write_text(&Vec::from_iter(before), &mut line);
        println!("{line}");
    }
    Ok(ExitCode::SUCCESS)
}

/// `ID.FIELD`, a sign, and a value.
struct Term<Sign> {
    id: u64,
    name: String,
    field: Field<Untyped>,
    sign: Sign,
    value: Vec<u8>,
}

impl<Sign: Copy> Term<Sign> {
    fn parse(table: &Table, text: &str, signs: &[(&str, Sign)]) -> Result<Self> {
        let split = |&(symbol, sign): &(&str, Sign)| {
            let (place, value) = text.rsplit_once(symbol)?;
            let (id, name) = place.split_once('.')?;
            Some((id.trim().parse().ok()?, name, sign, value.trim()))
        };
        let (id, name, sign, text) = signs.iter().find_map(split).with_context(|| {
            let symbols: Vec<_> = signs.iter().map(|&(symbol, _)| symbol).collect();
            format!("expected ID.FIELD, one of {}, and a value", symbols.join(" "))
        })?;
        let name = value::field_name(table.schema(), name);
        let field = table.field::<Untyped>(name)?;
        let mut value = vec![0; field.kind().bytes()];
        value::parse(field.kind(), text, &mut value)?;
        Ok(Term { id, name: name.into(), field, sign, value })
    }
}
