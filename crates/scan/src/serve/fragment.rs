//! A fragment as bytes: DataFusion's operators, with a [`ScanExec`] at the bottom of each branch.

use std::sync::Arc;

use arrow::datatypes::Schema;
use bytes::Bytes;
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::ScalarUDF;
use datafusion::physical_plan::ExecutionPlan;
use datafusion_proto::bytes::{
    physical_plan_from_bytes_with_extension_codec, physical_plan_to_bytes_with_extension_codec,
};
use datafusion_proto::physical_plan::{PhysicalExtensionCodec, PhysicalProtoConverterExtension};
use datafusion_proto::protobuf;
use prost::Message;

use super::morsels::{Morsels, ScanExec};
use crate::barrier::BarrierCodec;

pub fn encode(fragment: &Arc<dyn ExecutionPlan>) -> Result<Bytes> {
    physical_plan_to_bytes_with_extension_codec(fragment.clone(), &ScanCodec::default())
}

/// A fresh copy of a fragment, whose scans read their sides' `morsels` in `lanes` parallel streams.
pub(crate) fn decode(
    bytes: &[u8],
    task: &TaskContext,
    morsels: &[Arc<Morsels>],
    lanes: usize,
) -> Result<Arc<dyn ExecutionPlan>> {
    physical_plan_from_bytes_with_extension_codec(
        bytes,
        task,
        &ScanCodec { morsels: morsels.to_vec(), lanes },
    )
}

#[derive(Default)]
struct ScanCodec {
    morsels: Vec<Arc<Morsels>>,
    lanes: usize,
}

impl std::fmt::Debug for ScanCodec {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("ScanCodec")
    }
}

impl PhysicalExtensionCodec for ScanCodec {
    fn try_encode(
        &self,
        scan: Arc<dyn ExecutionPlan>,
        bytes: &mut Vec<u8>,
        converter: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        let Some(ScanExec { side, .. }) = scan.downcast_ref() else {
            return BarrierCodec.try_encode(scan, bytes, converter);
        };
        bytes.push(*side);
        bytes.extend(protobuf::Schema::try_from(&*scan.schema())?.encode_to_vec());
        Ok(())
    }

    fn try_decode(
        &self,
        bytes: &[u8],
        inputs: &[Arc<dyn ExecutionPlan>],
        task: &TaskContext,
        converter: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let ([side, bytes @ ..], []) = (bytes, inputs) else {
            return BarrierCodec.try_decode(bytes, inputs, task, converter);
        };
        let schema = protobuf::Schema::decode(bytes)
            .map_err(|error| internal_datafusion_err!("a scan does not decode: {error}"))?;
        let schema = Arc::new(Schema::try_from(&schema)?);
        Ok(Arc::new(ScanExec::new(
            schema,
            self.morsels.get(usize::from(*side)).cloned(),
            self.lanes,
        )))
    }

    fn try_encode_udf(&self, function: &ScalarUDF, bytes: &mut Vec<u8>) -> Result<()> {
        if let Some(array) = trefoil_dialect::held_by(function) {
            *bytes = protobuf::ScalarValue::try_from(array)?.encode_to_vec();
        }
        Ok(())
    }

    fn try_decode_udf(&self, name: &str, bytes: &[u8]) -> Result<Arc<ScalarUDF>> {
        let array = protobuf::ScalarValue::decode(bytes).ok().filter(|_| !bytes.is_empty());
        let array = array.ok_or_else(|| internal_datafusion_err!("there is no function {name}"))?;
        Ok(trefoil_dialect::holder_of(ScalarValue::try_from(&array)?))
    }
}
