//! Beside `farline bench moves`, exports its table and checks that it is one state: every community's
//! total and count are those of the vertices that bear its label.

use std::time::Instant;

fn main() -> anyhow::Result<()> {
    let vertices: usize = std::env::args().nth(1).map_or(Ok(10_000_000), |text| text.parse())?;
    let mut client = farline::Client::from_environment()?;
    let found = client.tables()?.into_iter().find(|table| table.field::<u64>("label").is_ok());
    let table = found.ok_or_else(|| anyhow::anyhow!("no benchmark is running"))?;
    let mut records = vec![[1u64; 4]; table.record_count() as usize];
    let started = Instant::now();
    client.export(&table, |first, bytes| {
        for (fields, record) in records[first as usize..].iter_mut().zip(bytes.chunks(96)) {
            *fields = [0, 1, 2, 5].map(|word| u64::from_le_bytes(record.as_chunks().0[word]));
        }
        Ok(())
    })?;
    let took = started.elapsed();
    let mut sums = vec![[0u64; 2]; vertices];
    for &[label, _, _, weight] in &records[..vertices] {
        let [total, count] = &mut sums[label as usize];
        (*total, *count) = (total.wrapping_add(weight), *count + 1);
    }
    let wrong = sums.iter().zip(&records).filter(|(sum, record)| sum[..] != record[1..3]).count();
    println!("{} records in {took:.2?}, {wrong} communities that disagree with the labels", records.len());
    Ok(())
}
