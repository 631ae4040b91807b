use rand::prelude::*;
use trefoil_model::ColumnType;

use super::*;
use crate::lanes::{DigitRow, Digits, Isa, Row, lanes_in, number};
use crate::scale::ROUNDER;

/// Packs some cells with every set of instructions, checks that each gives the same bytes and reads them back, and
/// gives those bytes.
fn round_trip(ty: ColumnType, cells: &[Row], masks: &[u16], rng: &mut StdRng) -> Vec<u8> {
    let mut all = Vec::from_iter(Isa::all().map(|isa| {
        let mut bytes = Vec::new();
        isa.pack_pages(ty, cells, masks, &mut bytes);
        bytes
    }));
    all.dedup();
    let [bytes] = &all[..] else { panic!("the sets of instructions disagree on {cells:x?}") };
    let mut rest = &bytes[..];
    for (cells, masks) in cells.chunks(PAGE_ROWS).zip(masks.chunks(PAGE_ROWS)) {
        let page = Page::parse(rest).unwrap();
        assert!(Page::parse(&rest[..page.len() - 1]).is_none());
        let own = rest;
        rest = &rest[page.len()..];
        assert_eq!(Vec::from_iter((0..page.rows()).map(|row| page.mask(row))), masks);
        for (isa, start) in
            Isa::all().flat_map(|it| [(it, 0), (it, rng.random_range(0..masks.len()))])
        {
            let (rows, mut back) = (start..masks.len(), [Row::default(); PAGE_ROWS]);
            let mut numbers = [Row::default(); 2 * PAGE_ROWS];
            let of_lane =
                |lane| masks.iter().rfold(0, |all, it| all << 1 | u32::from(it >> lane & 1));
            assert_eq!(isa.rows_of_lanes(&page), std::array::from_fn(of_lane));
            isa.unpack_cells(&page, ty, rows.clone(), &mut back);
            let some = [Excerpt { bytes: own, rows: rows.clone(), lanes: 0x7fff, at: 0 }];
            let mut own_masks = [0; 2 * PAGE_ROWS];
            let magnitudes = isa.unpack_numbers(&some, 2, (&mut numbers, &mut own_masks)).unwrap();
            assert!(rows.clone().all(|row| own_masks[2 * (row - start)] == masks[row] & 0x7fff));
            let (mut digits, mut widened) = ([DigitRow::default(); PAGE_ROWS], back);
            let found = isa.unpack_digits(&some, 1, (&mut digits, &mut own_masks));
            if let Some((scale, most)) = found {
                isa.widen(Digits { rows: &digits, scale, most }, &mut widened);
            }
            for (row, lane) in rows.flat_map(|row| lanes_in(masks[row]).map(move |it| (row, it))) {
                let (cell, own) = (cells[row].0[lane], numbers[2 * (row - start)].0[lane]);
                assert_eq!(back[row - start].0[lane], cell, "{}", isa.name());
                assert!(found.is_none() || widened[row - start].0[lane] == own);
                let size = f64::from_bits(own).abs();
                assert!(own == number(ty, cell) || ty == ColumnType::Float32 && size.is_nan());
                assert!(
                    own == 0 || magnitudes.is_none_or(|it| it.least <= size && size <= it.most)
                );
            }
        }
    }
    assert!(rest.is_empty());
    all.remove(0)
}

#[test]
fn cells_take_as_few_bits_as_their_lanes_need() {
    let doubles = |values: [f64; 4]| (values.map(f64::to_bits), ColumnType::Float64);
    let singles = |values: [f32; 4]| (values.map(|it| it.to_bits().into()), ColumnType::Float32);
    let integers = |values: [i64; 4]| (values.map(i64::cast_unsigned), ColumnType::Int64);
    // Even lanes have the first two by turns, and odd lanes the others.
    for ((some, ty), width) in [
        (doubles([7.5, 7.5, 1.0, 1.0]), 0),
        (doubles([20.1, -5.4, 70_000.0, 70_000.1]), 8),
        (doubles([2_999.9, 2_999.2, 0.3f32.into(), 0.7f32.into()]), 3),
        (doubles([1e12 + 0.5, 1e12, 1e12, 1e12]), 3),
        (doubles([1e-20f32, 1e-20f32.next_up(), 0.5, 0.5].map(f64::from)), 1),
        (singles([20.1, 20.4, 0.0, 0.1]), 2),
        (integers([-70_000, -5_000, 1 << 29, 1 << 29]), 16),
        (integers([1 << 60, (1 << 60) + 3, 0, 1]), 2),
    ] {
        let row = |row: usize| Row(std::array::from_fn(|lane| some[lane % 2 * 2 + row % 2]));
        let (cells, rng) = (Vec::from_iter((0..PAGE_ROWS).map(row)), &mut StdRng::seed_from_u64(0));
        let bytes = round_trip(ty, &cells, &[u16::MAX; PAGE_ROWS], rng).len();
        let fields = width * LANES * PAGE_ROWS / 8;
        assert!((fields..fields + 2 * 4 * LANES).contains(&bytes), "{bytes} bytes for {some:x?}");
    }
}

#[test]
fn any_cells_come_back_bit_for_bit_with_every_set_of_instructions() {
    let rng = &mut StdRng::seed_from_u64(1);
    for _ in 0..4_000 {
        let ty =
            *[ColumnType::Float64, ColumnType::Float64, ColumnType::Float32, ColumnType::Int64]
                .choose(rng)
                .unwrap();
        let (bits, places) = (rng.random_range(0..63), rng.random_range(0..11));
        let rounded = *[0, u16::MAX, rng.random()].choose(rng).unwrap();
        let (centre, oddness) =
            (rng.random::<i64>() >> rng.random_range(2..64), rng.random_range(0..3));
        let cell = |rng: &mut StdRng, lane: usize| {
            let integer = centre + rng.random_range(-(1i64 << bits)..1 << bits);
            let mut value = integer as f64 / 10f64.powi(places);
            if oddness == 0 && rng.random_ratio(1, 300) {
                let odd = [f64::NAN, -f64::NAN, -0.0, f64::INFINITY, -1e300, -2.0 * ROUNDER];
                value = *odd.choose(rng).unwrap();
            }
            match ty {
                ColumnType::Int64 => integer as u64,
                ColumnType::Float32 if value.is_nan() => 0x7f80_0001,
                ColumnType::Float32 => (value as f32).to_bits().into(),
                _ if rounded >> lane & 1 == 1 => f64::from(value as f32).to_bits(),
                _ => value.to_bits(),
            }
        };
        let (lanes, are_full) = (full_mask(rng.random_range(0..=LANES)), rng.random_ratio(1, 4));
        let mask =
            |_| lanes & if are_full { !0 } else { *[0, !0, rng.random()].choose(rng).unwrap() };
        let masks = Vec::from_iter((0..=bits as usize * 7 % 100).map(mask));
        let row = |&mask: &u16| {
            Row(std::array::from_fn(|lane| match mask >> lane & 1 {
                1 => cell(rng, lane),
                _ => rng.random(),
            }))
        };
        round_trip(ty, &Vec::from_iter(masks.iter().map(row)), &masks, rng);
    }
}

#[test]
fn any_bytes_are_refused_or_read() {
    let rng = &mut StdRng::seed_from_u64(2);
    let mut read = 0;
    for _ in 0..50_000 {
        let limit = rng.random_range(2..40);
        let bytes =
            Vec::from_iter((0..rng.random_range(0..600)).map(|_| rng.random_range(0..limit)));
        let Some(page) = Page::parse(&bytes) else { continue };
        for isa in Isa::all() {
            page.mask(page.rows() - 1);
            isa.unpack_cells(&page, ColumnType::Float32, 0..page.rows(), &mut [Row::default(); 32]);
        }
        read += 1;
    }
    assert!(read > 1_000);
}
