//! Rows as a Flight SQL bulk ingest, with every tag dictionary-encoded.
//!
//! The call is made by hand because arrow-flight's `execute_ingest` expands dictionaries to strings.

use std::sync::Arc;

use anyhow::{Result, ensure};
use arrow::array::{
    ArrayRef, DictionaryArray, Float64Array, RecordBatch, StringArray, TimestampMicrosecondArray,
    UInt16Array,
};
use arrow_flight::encode::{DictionaryHandling, FlightDataEncoderBuilder};
use arrow_flight::flight_service_client::FlightServiceClient;
use arrow_flight::sql::{
    CommandStatementIngest, ProstMessageExt, TableDefinitionOptions, TableExistsOption,
    TableNotExistOption,
};
use arrow_flight::{FlightData, FlightDescriptor};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use futures::{TryStreamExt, stream};
use hyper_util::rt::TokioIo;
use prost::Message;
use tokio_postgres::config::SslMode;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::{Channel, Endpoint};
use tonic::{Request, Status};
use trefoil_auth::Login;

use super::CONNECT_TIMEOUT;
use crate::data::{Fleet, MODELS, REGIONS, Rows};

/// The header that each call logs in with, if there is a password.
pub fn authorization(login: &Login) -> Result<Option<AsciiMetadataValue>> {
    let (user, Some(password)) = (login.postgres.get_user(), login.postgres.get_password()) else {
        return Ok(None);
    };
    ensure!(
        login.is_verified || login.postgres.get_ssl_mode() == SslMode::Disable,
        "Flight SQL sends the password itself, so --url needs sslrootcert=ca.crt"
    );
    let pair = [user.unwrap_or_default().as_bytes(), b":", password].concat();
    Ok(Some(format!("Basic {}", STANDARD.encode(pair)).parse()?))
}

/// Connects when it is first used, and again whenever its connection breaks.
pub fn channel(address: &str, login: &Login) -> Channel {
    let (address, login) = (address.to_owned(), login.clone());
    let connector = tower::service_fn(move |_| {
        let (address, login) = (address.clone(), login.clone());
        async move {
            let socket = super::connect(&address).await?;
            Ok::<_, std::io::Error>(TokioIo::new(match login.postgres.get_ssl_mode() {
                SslMode::Disable => socket.into(),
                _ => login.encrypt(socket, &address, "h2").await?,
            }))
        }
    });
    let endpoint = Endpoint::from_static("http://node").connect_timeout(CONNECT_TIMEOUT);
    endpoint.connect_with_connector_lazy(connector)
}

pub fn encode(fleet: &Fleet, site: usize, rows: Rows) -> Result<Vec<FlightData>> {
    let append = TableDefinitionOptions {
        if_not_exist: TableNotExistOption::Fail.into(),
        if_exists: TableExistsOption::Append.into(),
    };
    let command = CommandStatementIngest {
        table: "readings".to_owned(),
        table_definition_options: Some(append),
        ..Default::default()
    };
    let messages = FlightDataEncoderBuilder::new()
        .with_flight_descriptor(Some(FlightDescriptor::new_cmd(command.as_any().encode_to_vec())))
        .with_dictionary_handling(DictionaryHandling::Resend)
        .build(stream::iter([Ok(batch(fleet, site, rows)?)]));
    Ok(futures::executor::block_on(messages.try_collect())?)
}

fn batch(fleet: &Fleet, site: usize, rows: Rows) -> Result<RecordBatch> {
    let site = &fleet.sites[site];
    let turbines = &fleet.turbines[site.turbines.clone()];
    let zeros = UInt16Array::from(vec![0; rows.values.len()]);
    let models = rows.turbines.iter().map(|&turbine| turbines[usize::from(turbine)].model as u16);
    let models = UInt16Array::from_iter_values(models);
    let times = TimestampMicrosecondArray::from(rows.times).with_timezone("+00:00");
    Ok(RecordBatch::try_from_iter([
        ("time", Arc::new(times) as ArrayRef),
        ("region", tag(zeros.clone(), [REGIONS[site.region]])?),
        ("site", tag(zeros, [&site.name])?),
        ("model", tag(models, MODELS)?),
        ("turbine", tag(rows.turbines.into(), turbines.iter().map(|turbine| &turbine.name))?),
        ("sensor", tag(rows.sensors.into(), fleet.sensors.iter().map(|sensor| &sensor.name))?),
        ("value", Arc::new(Float64Array::from(rows.values))),
    ])?)
}

fn tag(keys: UInt16Array, names: impl IntoIterator<Item: AsRef<str>>) -> Result<ArrayRef> {
    let names = Arc::new(StringArray::from_iter_values(names));
    Ok(Arc::new(DictionaryArray::try_new(keys, names)?))
}

pub async fn send(
    channel: Channel,
    authorization: Option<AsciiMetadataValue>,
    messages: &[FlightData],
) -> Result<(), Status> {
    let mut client = FlightServiceClient::new(channel);
    let mut request = Request::new(stream::iter(messages.to_owned()));
    if let Some(authorization) = authorization {
        request.metadata_mut().insert("authorization", authorization);
    }
    let mut results = client.do_put(request).await?.into_inner();
    results.message().await?.ok_or_else(|| Status::unknown("the ingest ended with no result"))?;
    // Hanging up before the trailers would reset the stream, which servers count against a client.
    results.trailers().await.map(drop)
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::DataType;
    use arrow_flight::decode::FlightRecordBatchStream;

    use super::*;
    use crate::data::Outbox;

    #[tokio::test]
    async fn a_large_write_keeps_its_dictionaries_and_fits_grpc_messages() {
        let fleet = Fleet::new(1, 30, 1).unwrap();
        let deliveries = Outbox::new(1_000).take(&fleet.sites[0], 1_060_000_000);
        let sent = batch(&fleet, 0, fleet.rows(0, &deliveries)).unwrap();
        let messages = encode(&fleet, 0, fleet.rows(0, &deliveries)).unwrap();
        assert!(messages.iter().all(|message| message.encoded_len() < 4 << 20));

        let messages = stream::iter(messages.into_iter().map(Ok));
        let batches: Vec<_> =
            FlightRecordBatchStream::new_from_flight_data(messages).try_collect().await.unwrap();
        assert!(batches.len() > 1);
        assert!(matches!(batches[0].column(5).data_type(), DataType::Dictionary(..)));
        assert_eq!(arrow::compute::concat_batches(&sent.schema(), &batches).unwrap(), sent);
    }
}
