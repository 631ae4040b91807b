//! Fuzzes what PostgreSQL's clients send.

use pgwire::api::Type;
use trefoil_fuzz::Fuzzer;

use super::parameter;
use super::request::Request;
use super::startup::Opening;

#[test]
fn fuzz_startup_messages() {
    let valid: [&[u8]; 3] = [
        b"\0\x03\0\x02user\0ada\0options\0-c a.b=1 --d-e=x\\ y\0_pq_.x\0y\0TimeZone\0UTC\0\0",
        b"\x04\xd2\x16\x2e\0\0\0\x01\0\0\0\x02",
        b"\x04\xd2\x16\x2f",
    ];
    Fuzzer::new(50_000).run(&valid, |_, body| Opening::decode(body));
}

#[test]
fn fuzz_requests() {
    let valid: [(u8, &[u8]); 6] = [
        (b'Q', b"SELECT 1\0"),
        (b'P', b"s\0SELECT $1\0\0\x01\0\0\0\x17"),
        (b'B', b"p\0s\0\0\x01\0\x01\0\x02\0\0\0\x02hi\xff\xff\xff\xff\0\x01\0\0"),
        (b'D', b"Ss\0"),
        (b'E', b"p\0\0\0\0\x09"),
        (b'C', b"Pp\0"),
    ];
    let bodies = valid.map(|(_, body)| body);
    Fuzzer::new(50_000).run(&bodies, |at, body| Request::decode(valid[at].0, body).map(drop));
}

#[test]
fn fuzz_parameters() {
    let texts = [
        (Type::BOOL, "true"),
        (Type::INT2, "-123"),
        (Type::INT8, "1234567890123"),
        (Type::FLOAT4, "1.5e10"),
        (Type::NUMERIC, "-12.50"),
        (Type::DATE, "2026-03-29"),
        (Type::TIMESTAMP, "2026-03-29 02:30:00.123456"),
        (Type::TIMESTAMPTZ, "2026-03-29T02:30:00+05:30"),
        (Type::TIMESTAMPTZ, "2026-10-25 02:30 Europe/Berlin"),
        (Type::INTERVAL, "1 year 2.5 days -03:04:05.6"),
        (Type::TEXT_ARRAY, r#"{a,"b \"c\"",NULL}"#),
        (Type::TIMESTAMPTZ_ARRAY, r#"{"2026-01-01 00:00:00Z",epoch}"#),
    ];
    let binaries: [(Type, &[u8]); 8] = [
        (Type::INT4, &[0, 0, 1, 2]),
        (Type::FLOAT8, &[64; 8]),
        (Type::DATE, &[0, 0, 30, 0]),
        (Type::TIMESTAMPTZ, &[0, 2, 0, 0, 0, 0, 0, 0]),
        (Type::TIMESTAMP, &[0, 2, 0, 0, 0, 0, 0, 0]),
        (Type::INTERVAL, &[0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 2, 0, 0, 0, 3]),
        (Type::NUMERIC, &[0, 2, 0, 0, 0x40, 0, 0, 2, 0, 12, 0x13, 0x88]),
        (
            Type::INT4_ARRAY,
            b"\0\0\0\x01\0\0\0\x01\0\0\0\x17\0\0\0\x02\0\0\0\x01\0\0\0\x04abcd\xff\xff\xff\xff",
        ),
    ];
    let texts = texts.map(|(ty, text)| ((ty, false), text.as_bytes()));
    let binaries = binaries.map(|(ty, bytes)| ((ty, true), bytes));
    let (forms, valid): (Vec<_>, Vec<_>) = texts.into_iter().chain(binaries).unzip();
    let style = trefoil_scalar::TimeStyle {
        zone: trefoil_scalar::Zone::of_connection("Europe/Berlin").unwrap(),
        ..trefoil_scalar::TimeStyle::UTC
    };
    Fuzzer::new(200_000)
        .run(&valid, |at, bytes| parameter::decode(&forms[at].0, Some(bytes), forms[at].1, style));
}
